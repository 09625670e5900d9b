# A read that failed was taken for a file that is not there

**How it showed.** Each call on a folder's files was made to fail in turn, with `EIO`.
- A sweep called a finished run `unfinished`, left its figures out of the table and of the means, and exited with 0.
- `saturate` took an overloaded run for one that was carried, and kept that in `probe.json`. It exited with 0 and a wrong limit.
- `report` left out a chart or the summary, or drew a finished run as one that is not, and exited with 0. It now fails, as it does for any file that it can't read.
- One failed `stat` of a host's lock marked the folder as removed, for good. An earlier `--until` was then refused, with the advice to remove the folder.
- One failed `stat` of `tables` or of the receipts told the user to move the run's own file, with status 2.

**Cause.** `Status::of`, `exists` and `is_dir` hid errors. A probe read its result a second time for the warnings.

**Fix.** A run whose files can't be read is `failed`, with that reason, so the sweep or the search exits with 1 and the same command mends the table.
A probe uses the result that it has. A folder is marked only if a file is seen to be absent (`is_absent`), also by a launcher and its local hosts.
`tables` is looked at once, so another host's that appears meanwhile is not taken for the user's either.

**Test.** `folders/failing_reads.rs`. The launcher's two looks, and the race with another host, were found by reading and have no test.

**Cost.** Exit status 1, or 2 for `report`, where it was 0.

**Checked independently.** Two processes shared a sweep, and a colleague drew reports of folders with parts closed to them. Closed checkpoints or receipts do no harm, and a closed run fails its sweep's report.
One failed `stat` of a folder that was being made still gave status 2 and "File exists". It now gives 1 and the real error: `a_failed_look_does_not_make_a_folder_count_as_no_folder`.
