# After an upgrade, a host that kept no files was refused

**Found by.** An independent test of the operator's tools.

**How it showed.** Seven hosts of 0.2.0 finished a large run. Started again after an upgrade, those that had no copy of the files exited with status 2.

**Cause.** Only a verdict in the folder showed that another release's run was over.

**Fix.** The host's note of how the run ended counts too. `--sequential` is still refused there, as the documents now say: it must compute its result, and may not write over the stored one.

**Test.** `a_host_that_kept_no_files_of_an_earlier_releases_run_says_where_they_are`, which pins that note's format.

**Cost.** None.
