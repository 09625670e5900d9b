# W5, in a store: a rebuilt program loaded the old code's checkpoints

**How it showed.** After a model was edited and built again, a run in a new folder resumed from the old build's checkpoint in `--store`.

**Cause.** Nothing in a store said which build had written it.

**Fix.** The build's hash is a folder of the store, below the scenario's fingerprint. Runs and what-ifs look only in their own build's.

**Test.** `stores::another_builds_checkpoints_are_neither_loaded_nor_pruned`, in the cluster suite.

**Cost.** After any new build, runs start from zero, and the old build's folder stays until the user removes it.

**Checked independently.** By its script and by reading. Nothing broke.
