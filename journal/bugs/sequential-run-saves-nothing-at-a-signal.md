# A sequential run saved nothing at a signal

**How it showed.** From the project's own records. SIGTERM or Ctrl-C ended `--sequential` at once, and hours of work were lost.

**Cause.** It caught no signal, and always began at zero.

**Fix.** It looks for a signal every 1,024 events, finishes that instant, and stores a checkpoint with a mark that says how it came about. The next sequential run resumes only from a checkpoint with that mark, so the reference still owes nothing to the parallel engine.
Rows are copied out of the sorter's scratch files at the signal. To store them all along would have doubled the writing of every run that gets none.

**Test.** `a_sequential_run_commits_its_work_at_a_signal_and_either_engine_resumes_from_there`.

**Cost.** A resumed reference has been through the model's serialisation once. `verify` has not. `--check-handlers` still catches no signal, since a check must see every event, and a sequential run takes no periodic checkpoints.

**Checked independently.** Marks of later checkpoints that had been lost made a run prune the one that it had just taken. A plain run resumed from a what-if's, which may hold the parallel engine's work.
Tests: `a_sequential_run_keeps_its_checkpoint_though_later_ones_were_lost` and `a_sequential_run_loads_no_checkpoint_of_the_parallel_engine`.
With `--store`, a checkpoint that it could not announce raised the folder's last commit. With that flag or `--etcd` it then caught no signal.

**With a store or an etcd.** That left such runs to lose all their work. The checkpoint is now written to the folder, copied to the store, and committed there and in etcd, after the wait for another start's lease (`sequential_services.rs`).
At its start the run fetches the store's latest marked checkpoint, so it outlives its disk. It prints no line below either's last commit, and none if they can't be read.
Tests: those with a store in `folders/sequential.rs`, and `a_sequential_run_leaves_the_commit_of_its_signal_there`. A store or an etcd that fails now holds the start up for 15 s or more.

**`--take-over` was needed twice.** An independent test of the operator's tools found that a sequential run's commit did not use that flag up, since it wrote nothing in `authority.json`. It now notes each commit there as a host does, with the id that the run has in its store or its etcd.
Tests: `a_sequential_runs_commit_uses_take_over_up`, and the one after it.

**One damaged piece lost both copies,** since a name that was there was not copied. An independent test found that. Each start now reads both, and mends either: `a_sequential_run_mends_either_copy_of_its_checkpoint_from_the_other`.

**A commit went back** if hosts that were started by hand had meanwhile gone on under their own name. An independent test found that. The last commit now includes the parts that share an id with the run's own: `a_sequential_run_announces_nothing_below_a_part_of_the_store_that_shares_its_id`.

**It was silent under a new default name,** since it looked for its id only in its own part. It now shares the hosts' search (`storage/former_ids.rs`): `a_sequential_run_with_a_store_commits_after_a_move` and the two after it.
Repeating a launcher's last commit [now uses `--take-over` up](launchers-folder-forgets.md).

**It printed `commit` before it wrote `authority.json`,** as a reading of the code found. A crash between left a folder that knew nothing of its store. It now writes first, and then asks the store and etcd once more whether it is still the last:
`a_sequential_run_prints_no_commit_that_its_folder_could_not_remember`.

**A wrong key was only a warning,** as an independent test of the clients found. At its start the run now exits with status 2 where a host would: `s3::a_sequential_run_is_refused_for_a_wrong_key_too`.
