# Python calls that keep other checkpoints shared a folder

**Found by** an independent test of the Python package.

**How it showed.** A second call with another `--checkpoint-at` returned the first call's run.

**Cause.** The folder's name left out the flags that choose the checkpoints.

**Fix.** It has them if checkpoints are kept, and `--check-handlers` too.

**Test.** `test_calls_that_keep_other_checkpoints_get_other_folders`. It fails with the package and the program of 0.2.0.

**Cost.** None.

**Sweeps.** An independent test found that `sweep` still gave a call with `--keep-checkpoints` or `--check-handlers` the plain call's folder. Both functions now share the list of such flags: `test_sweeps_that_keep_checkpoints_or_check_handlers_get_other_folders`.
