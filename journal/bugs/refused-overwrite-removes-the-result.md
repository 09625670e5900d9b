# A refused `--overwrite` had already removed the old result

**Found by.** An independent test of the launcher.

**How it showed.** `--overwrite` with a `--store` that can't be used, or a mistyped `--launch`, exited with status 2 and left neither result.

**Cause.** Only the hosts looked at those, after the removal.

**Fix.** `remove_other_run` makes all its checks, then a trial of the new run, and only then removes. The trial writes in the store, reads the etcd (`cluster/src/trial.rs`), and has most hosts name their build (`launch/trial_login.rs`).
Moving the old run aside and back was considered and not built: by the time that a launch fails, some hosts have cleared their disks.

**Test.** `folders/overwrite.rs`: `overwriting_removes_nothing_for_a_run_that_cannot_begin`.

**Cost.** One more login to each machine, only if there is a run to remove. No outage of the store or the etcd is waited out.

**Checked independently.** One of the new checks refused a run that had lost its checkpoints: `a_run_that_has_lost_its_checkpoints_can_be_overwritten_and_one_of_a_sweeps_cannot`.
A store with a commit past `--until` still refused only afterwards, so the trial now looks at that too: `overwriting_removes_nothing_for_a_run_whose_store_is_past_its_until`.

**A host's own refusal still came too late,** as for an edited output on its disk. Now each host makes the trial, on its own disk and by its own way to the store, the etcd and large files. That is also done if the launcher's folder is empty,
since one host could otherwise remove its copy while most refused. At first a majority passed the trial, which could leave too few hosts to commit. Now any refusal fails it, and a machine that hangs costs 40 s. Test: `overwriting::overwriting_removes_nothing_if_a_host_refuses_its_own_disk`, in the cluster suite.
What shows only once hosts run still came after the removal: a full disk, an etcd that may only be read, closed ports, two names for one machine, or this very scenario's earlier run past `--until`.
That is why the old run is [now set aside](failed-overwrite-has-removed-the-old-run.md).

**With `--sequential`** there was still no trial, though such a run now uses `--store` and `--etcd`. An independent test of the operator's tools so lost a result to a command with a store that could not be written.
Only `--check-handlers`, which uses neither, is now let off. `overwriting_removes_nothing_for_a_run_that_cannot_begin` has the case.
