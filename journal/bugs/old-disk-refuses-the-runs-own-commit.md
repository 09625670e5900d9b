# One host with an old disk refused the run's own commit past `--until`

**How it showed.** The recovery simulation found it, with seed 523. A run with `--store` was started again with an `--until` before its last commit. One host came back with an old disk, and was alone for 30 s.
It exited with status 2, since the commit in the store might be another run's.

**Cause.** That verdict was given by whichever hosts were there, though the absent ones knew of the commit.

**Fix.** It takes most of the hosts. Fewer wait, and say what for.

**Test.** `one_host_with_an_old_disk_does_not_refuse_the_runs_own_commit_past_until`, and that seed.

**Cost.** Such a minority waits for as long as the others are away, also if the commit really is another run's.

**Checked independently.** In four cases the minority waited, and then ended with 0 or 2 as it should. SIGTERM ends the wait.
