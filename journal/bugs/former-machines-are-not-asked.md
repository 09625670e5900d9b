# A launch on other machines did not ask the former ones

**Found by.** It was a known issue, twice over. A run whose launcher was killed computed from zero on far fewer machines, while its former hosts went on unseen. And a launcher whose disk was rolled back took commits back, if its hosts file dropped the machines that knew better.

**Cause.** Only a clean stop [gathered a checkpoint](relaunch-on-other-machines.md), and only listed machines were ever heard.

**Fix.** The launcher records which machines were listed at its last commit. If a launch drops enough of them to hold all copies of a commit, it first logs in to them (`launch/former_machines.rs`). Each stops the run's hosts, and offers its files.
The launcher gathers the latest whole checkpoint, and takes the latest record as its floor. A machine answers only if its folders remember this launcher's run. A lock tells whether the former launcher still lives, and its hosts are then left alone.

**Test.** `former_machines.rs` in the cluster suite.

**Cost.** Such a launch logs in to machines that are no longer listed, and waits up to 40 s for those that hang, before any work. It sends them a path and two ids. One more file is synced at a launch's first commit.

**Not mended.** Slurm gives a job no way to nodes outside it, and a run with no `--hosts` has no `--launch` command. After a killed launcher those compute again, up to the launcher's record.

**The first fix fell short.** It asked nobody if the new launch had a store, though that may be new and empty, as an independent test found. It now goes by the last commit's.
