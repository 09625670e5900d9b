# L9: going on without `--keep-checkpoints` deleted the kept ones

**How it showed.** A run kept its checkpoints up to `--until`, and was taken on without the flag. A what-if then had to start from zero.

**Cause.** Pruning looked only at the present command's flag.

**Fix.** A run that keeps checkpoints syncs the mark `kept/<epoch>` before each record, on every disk and in the store. So does a sequential
run. Pruning spares marked epochs, and does nothing if it can't list the marks.

**Test.** `stores::kept_checkpoints_stay_when_the_run_goes_on_without_the_flag`, in the cluster suite.

**Cost.** A new folder in each store, one sync for each kept epoch, and one listing for each pruning. Kept checkpoints go only when the user
removes them.

**Checked independently.** A kept checkpoint that was taken over from another run, fewer hosts later on, and a lost folder. All stayed.
