# After a crash, a run took its own commit for another run's

**How it showed.** A run with `--store` was killed as it recorded a commit at 30 µs. In the same DIR, `--until 20us` then exited with 2, and advised another `--run-name`.

**Cause.** A commit is recorded in the store first, and then on the disk. Since [W7](w7-until-stops-at-another-runs-commit.md), a commit past `--until` that only the store knows of is refused.

**Fix.** A disk already notes each epoch that its host joins. If the store's latest record is past `--until` and of such an epoch, the host writes it to its disk before it first lists that.
The run then stops at that commit, like any that is past `--until`.

**Test.** `hung_files::a_commit_that_only_the_store_had_recorded_at_a_crash_is_still_the_runs_own`, in the cluster suite.

**Cost.** With `--until` and `--store`, each host lists the store's records once. The note of an epoch from which a checkpoint was only copied now says so.

**Checked independently.** Two things broke, and are fixed. Only the leader looked, so the command was still refused if it had had no part in that epoch: `a_commit_that_only_the_store_recorded_is_the_runs_own_under_a_leader_from_outside_its_epoch`.
And a folder that had copied another run's checkpoint, and was then given that run's name, took its later commit for its own: `stores::a_folder_that_only_copied_a_checkpoint_is_refused_if_its_name_in_the_store_is_past_its_until`.
A second check, of stores that were wiped or hung and of folders made anew under the same name, found nothing.
