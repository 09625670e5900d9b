# After a crash, a run took its own commit for another run's

**How it showed.** A run with `--store` was killed as it recorded a commit at 30 µs. In the same DIR, `--until 20us` then exited with 2, and advised another `--run-name`.

**Cause.** A commit is recorded in the store first, and then on the disk. Since [W7](w7-until-stops-at-another-runs-commit.md), a commit past `--until` that only the store knows of is refused.

**Fix.** A disk already notes each epoch that its host joins. If the store's latest record is past `--until` and of such an epoch, the leader writes it to its disk before it lists that.
The run then stops at that commit, like any that is past `--until`.

**Test.** `hung_files::a_commit_that_only_the_store_had_recorded_at_a_crash_is_still_the_runs_own`, in the cluster suite.

**Cost.** None. The command is still refused if no host's disk got the record, and the next leader had no part in that epoch.
