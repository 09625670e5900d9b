# A refused `--overwrite` had already removed the old result

**Found by.** An independent test of the launcher.

**How it showed.** `--overwrite` with a `--store` that can't be used, or a mistyped `--launch`, exited with status 2 and left neither result.

**Cause.** Only the hosts looked at those, after the removal.

**Fix.** `remove_other_run` makes all its checks, then a trial of the new run, and only then removes. The trial writes in the store, reads the etcd (`cluster/src/trial.rs`), and has most hosts name their build (`launch/trial_login.rs`).
Moving the old run aside and back was considered and not built: by the time that a launch fails, some hosts have cleared their disks.

**Test.** `folders/overwrite.rs`: `overwriting_removes_nothing_for_a_run_that_cannot_begin`.

**Cost.** One more login to each machine, only if there is a run to remove. The launcher's machine must reach the store and the etcd then, and no outage is waited out.
What only a host can find, such as a full disk or an edited output on its own disk, still comes after the launcher's removal.

**Checked independently.** One of the new checks refused a run that had lost its checkpoints: `a_run_that_has_lost_its_checkpoints_can_be_overwritten_and_one_of_a_sweeps_cannot`.
A store with a commit past `--until` still refused only afterwards, so the trial now looks at that too: `overwriting_removes_nothing_for_a_run_whose_store_is_past_its_until`.
