# A disk that was wiped as the run published left a result without its tables

**How it showed.** The folder was emptied or removed just before each call on its files in turn. After `summary.txt`, the run claimed the folder again, wrote
`result.json` and exited with 0. The tables and the summary were gone for good, since the run then counted as over. At most other steps an output appeared
with no `job.json`, and the folder was refused from then on, also at a launcher whose hosts were on other machines.

**Cause.** The claim was confirmed before an output was begun, and nothing tied the verdict to the files before it.

**Fix.** Once an output has its draft, `write_output_after` looks for `job.json` and the earlier outputs. A wipe before that look fails it, and a later one takes the draft.
The run or the host then fails, and computes the files again when it is started again. A publication that has lost its verdict as it is read is not sent.

**Test.** `folders/failing_writes.rs`: `a_folder_that_is_wiped_as_it_gets_its_files_is_neither_left_without_some_nor_refused`, and
`publication_writer::tests::no_verdict_is_copied_to_a_folder_that_has_just_lost_its_job_or_its_tables`. The check of what is sent has no test.

**Cost.** None. A removal that listed the folder before the verdict had its name, and takes its first file only after the last look, leaves the verdict behind and itself fails. The run was whole by then.

**Checked independently.** A removal is not one step. One that took a single table, or took the tables after the look, still left a result and status 0. Now each table is looked for,
and again after the rename, which was then undone if any file had gone: `a_folder_that_loses_a_table_at_the_last_moment_is_not_left_with_a_result`.

**Checked independently.** Five hosts shared a folder, and the one that published was paused at its tables, its summary or its result until the others were done. That held, since no file is ever absent as it is replaced.
But if the user had removed a table meanwhile, the late host took back the result that the others had announced. It was made to take back only a file whose name was free just before its rename:
`a_late_host_takes_back_no_result_that_another_has_published`. A host that is held up at the rename itself, or just after it, still did, and exited with 1: `a_host_that_is_held_up_as_it_renames_its_result_takes_back_no_others`.
A rename that replaces nothing would not close it, since others announce a result as soon as they see it, and the second look can't tell who removed the table, or when.

**The last fix.** So the rename is no longer undone (`cluster/src/publishing/output.rs`). The first look opens the earlier files, and any that has gone after the rename is copied back from there, with its receipt.
A folder that had lost `job.json` is marked as removed. Nothing is put back once the output itself has gone or been replaced, and the run exits with 1. An output is taken back only if `job.json` has become another's.
Tests: that one, `files_that_are_removed_just_as_the_result_gets_its_name_are_put_back` and `removed_files_are_not_put_back_in_a_folder_that_was_emptied_or_is_another_jobs`.
It costs an open file for each table. If the copy fails too (a crash, a full disk, or NFS, where a file that another machine removed can't be read), the run fails, and the folder is as if the table had been removed just after the run.
That is no bug: the result is right, the table went by the user's own hand, and no program can stop a removal that comes an instant later. `verify` names the missing table, and `--sequential` makes it again.

**Checked independently.** Publishing held in a group's folder, a sweep, another user's copy, on bindfs, with three hosts in one folder, and under every umask that worked before. It can need a hard `ulimit -n` that is higher by a few: 19 for a sequential run, and not 18.
A folder that was removed or moved just after the rename stayed away, and no other user's link or folder was written to. Three things broke that had not before: an edited output got a receipt and was later written over (L13),
a folder that had been emptied and given to the same job afresh got the old run's files (W3), and tables were put back through the user's own link (S2).
Tests: `putting_a_file_back_gives_no_receipt_to_one_that_the_user_has_edited`, `nothing_is_put_back_in_a_folder_where_the_same_job_has_been_started_afresh` and `no_table_is_put_back_through_a_link`.
Now only a file that is put back gets a receipt, `tables` may be no link, and an output that has no receipt is taken back from a folder whose `job.json` is a new file. A file that stays while the removal takes its receipt is then taken for the user's, as before.

**Checked independently.** Twelve removals and swaps at the rename, on real processes. Those three hold, as do a copied `job.json`, a fresh run that has finished, and a file or a dangling link in a table's way. It found three cousins. The first and the last were mended at once, and the second by the rule below:

- A `result.json` that is edited in place got a receipt, since that was made from the open file and not from what was written. The edit was then lost: `a_result_that_is_edited_as_files_are_put_back_gets_no_receipt`.
- If the removal spares the receipts, a fresh run's folder still keeps the old result, as it always did: `a_run_that_was_started_afresh_beside_old_receipts_gets_no_old_result`.
- Receipts were put back through the user's own link: `no_receipt_is_put_back_through_a_link`.

**Checked independently.** Both mends held in eight removals and swaps, each in a plain folder, a group's folder and one behind the user's link. Files are put back though `warpsim-receipts` has gone or is empty, and an edited result stays.
With a link in its place nothing is made through it: the run fails and names the link, and leaves `result.json` without the removed tables.

**One rule.** The old run looked at the folder and then renamed, and no look can cover a rename that comes later. Nor could it tell its own `job.json` from a fresh run's, so the same happened if it was paused at any other output,
or was a sequential run that was still computing. Now a claim is known by the very file `job.json`, which the process keeps open (`cluster/src/deed.rs`).
An output is named only if that file is in place once the output has its draft, and whoever claims a folder afresh (it has no `job.json`, or neither `hosts` nor `launcher`) first removes the drafts in it. So either the look or the rename fails, and nothing has to be taken back.
Between outputs, a run stops if its lock has become another run's, which now holds for a sequential run too. If its lock has only gone and `job.json` is new, that may be the work of one of its own hosts, so it marks the folder and goes on.

Tests: `a_run_that_was_started_afresh_beside_old_receipts_gets_no_old_result`, `a_run_that_was_started_afresh_gets_no_old_file_wherever_the_old_run_was_paused` and `a_run_that_was_started_afresh_gets_no_old_file_though_the_removal_spared_the_job`. Their hook used to abort if the rename failed, and now passes the error on.
It costs an open file, and two in a sequential run. A launcher whose `job.json` is replaced by a copy marks its folder as removed. A removal that spares both `job.json` and one of those folders starts nothing afresh: the folder is still the old run's, and may get its result.

**Checked independently.** In 28 restarts while publishing in a shared folder, with removals and copies, no result lacked its files. But a sequential run whose folder was moved to another disk now took the copied lock for another run's,
and threw its result away. It now signs its lock's file, and locks a copy that has the signature: `a_sequential_run_follows_a_folder_that_is_replaced_by_its_copy`.
A second test found that it also followed a copy which another run had taken further, and printed a lower commit there. Whoever takes the lock now wipes the signature: `a_sequential_run_does_not_follow_a_copy_of_its_folder_that_another_run_has_used`.

**A removal that spares `job.json` and `hosts`.** A second run can begin there only if the lock's file has gone, so that file is now part of the deed: whoever makes it anew removes the drafts, and an output is named only if the lock is the one that its writer last saw.
A run that wants the folder to itself, and finds no lock, also tries each host's. Tests: `a_fresh_run_gets_no_old_file_though_the_removal_has_spared_the_job_and_the_hosts` and `a_second_run_is_refused_though_the_folders_lock_has_been_removed`.
