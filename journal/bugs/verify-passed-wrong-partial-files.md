# `verify` passed wrong partial results, wrong tables and lost files

**Found by** an independent test of `verify`, and for the last two cases the project's own records.

**How it showed.** It passed a wrong `partial.json` under `--windows`, partial tables that were gone, and another design's if the run had gone on. `--windows` compared no tables. One host's folder passed though it had lost a checkpoint file.

**Cause.** Each mode had its own idea of what to compare. Nothing said which of a checkpoint's files one host had been given.

**Fix.** Both modes use `PartialResult::compare` and `ReplayedTables`, and make the same checks for lost files. A window's tables are the checkpoint's rows and the replay's. A host whose peers have other folders lists its files of the last commit in `holdings`.

**Test.** `verify_compares_a_partial_result_and_its_tables_in_windows_and_after_later_commits`, `the_last_window_compares_the_tables`, `windows_object_to_a_last_commit_that_has_lost_its_files`, `verify_objects_to_a_file_that_one_hosts_folder_has_lost`.

**Cost.** Such a host syncs one more small file at each commit, side by side with the record. `--windows` needs room for the tables in `TMPDIR`. A `partial.json` that was published without its tables, since their rows were out of reach, no longer passes.

**Found by a second independent test.** `--windows` did not audit a `--store`, or notice that its last commit was not whole. A sequential run's lost checkpoint passed, since it has no file `peers`. Both fail now:
`windows_object_to_a_last_commit_that_has_lost_its_files`, `a_sequential_runs_last_checkpoint_must_be_whole`.
