# A launch on other machines did not ask the former ones

**Found by.** It was a known issue, twice over. A run whose launcher was killed computed from zero on far fewer machines, while its former hosts went on unseen. And a launcher whose disk was rolled back took commits back, if its hosts file dropped the machines that knew better.

**Cause.** Only a clean stop [gathered a checkpoint](relaunch-on-other-machines.md), and only listed machines were ever heard.

**Fix.** The launcher records which machines were listed at its last commit. If a launch drops enough of them to hold all copies of a commit, it first logs in to them (`launch/former_machines.rs`). Each stops the run's hosts, and offers its files.
The launcher gathers the latest whole checkpoint, and takes the latest record as its floor. A machine answers only if its folders remember this launcher's run. A lock tells whether the former launcher still lives, and its hosts are then left alone.

**Test.** `former_machines.rs` in the cluster suite.

**Cost.** Such a launch logs in to machines that are no longer listed, and waits up to 40 s for those that hang, before any work. It sends them a path and two ids. One more file is synced at a launch's first commit.

**Not mended.** Slurm gives a job no way to nodes outside it. After a killed launcher, a job on other nodes with disks of their own computes again, up to the launcher's record.

**The first fix fell short.** It asked nobody if the new launch had a store, though that may be new and empty, as an independent test found. It now goes by the last commit's.

## On one machine, and after one or two are dropped

**How it showed.** Both were known limits. A run with no `--hosts` computed from zero after its launcher was killed. So did a launch that dropped two machines, if the third holder of a file had lost its disk.

**Fix.** The record of machines also has the launch's `--launch`, which a run that has none of its own uses. It is run only from the folder that drew the run's id, so a folder from elsewhere can't bring a command with it, and only its owner may read it.
The machines are asked whenever any is dropped. Their checkpoint is copied only if those that stay lack it. If the last commit may stay out of reach, as on the nodes of an earlier Slurm job, the run names the machines that have it.

**Tests.** `…resumes_on_that_machine_alone`, `two_machines_that_are_no_longer_listed_…` and `a_copy_of_a_launchers_folder_runs_no_command_…`.

**Cost.** A launch that drops one machine that hangs begins 5 s later.

**It caused a bug.** A run that had gone on alone with a `--store` asked them at every start, since its checkpoint was not on its disk. An independent test found that. A later commit to a store now ends the asking (`former_machines_are_left_alone_…`).

**Shared disks.** The same test found that a machine whose folder the launcher could see was not asked, so its host ran on and kept that folder locked. It is now asked too (`a_machine_that_is_replaced_…`).

## Machines that knew better were passed over

**How it showed.** A reading of the code and an independent test of the operator's tools both saw commits go back. Machines that another start had taken over answered with nothing.
And a run without `--hosts` asked only if it lacked a checkpoint, so not after its disk was rolled back to a clean stop.

**Fix.** The id now decides only whether a machine's hosts are stopped. Its records and files are always offered, and a later commit is added to the launcher's records.
A run on one machine, even a sequential one, asks unless DIR has the folders of all hosts of the last commit.

**Tests.** `former_machines_that_another_start_has_taken_over_…` and `a_run_on_the_launchers_machine_heeds_…`.

**Cost.** After a clean stop, runs without `--hosts` log in to the former machines until one has committed, and wait up to 40 s for those that hang.

## Slurm

No fix was built. A job can start no step on another job's nodes, and sites commonly refuse `ssh` there. Asking for those nodes would submit jobs that the user has not asked for, and wait in the queue.
Gathering each checkpoint before its line would work, but sends all state through the launcher at every commit, which is what `--store` does better.
