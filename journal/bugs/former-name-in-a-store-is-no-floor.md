# A run whose name in its store changed took commits back

**How it showed.** Found by an independent test of the operator's tools. A run that had been started by hand gained a launcher, on a machine that had missed its last commits, and printed lower ones. A moved run that was past its `--until` computed from zero.

**Cause.** The store counted as read once the id was found under any name, but that part's last commit was learnt only by copying its checkpoint. None was copied past `--until`, or past a time to be kept.

**Fix.** Each id comes with its part's last commit, which is a floor if any disk remembers the id. A checkpoint is copied up to where the run will really stop.

**Test.** The first two in `cluster/renamed_runs.rs`.

**Cost.** One more listing for each other part, at the start. A copy of a folder counts as the same run as its original unless it is given a `--run-name`.

**Still open.** A clone of a whole disk prunes the original's checkpoints, and a run that has lost its disk leaves some behind. Each is an expected failure in that file, and neither was attempted.

**Checked independently.** A leader with an empty disk looked for no former ids, so commits waited for good. Every leader now looks: `a_run_under_a_new_name_commits_though_its_leader_has_an_empty_disk`.

**Checked independently.** The search for the former name went by the leader's own disk. With a new machine listed first, 2 s of errors from S3 stopped commits for good, and `--checkpoint-at` sent the run back to zero.
Now a leader that hears of another id from any host has the store searched again, with all such ids and the hosts' last commit. Test: `a_leader_with_an_empty_disk_waits_for_the_former_part_that_another_host_remembers`.

A start lists every part of its scenario and build, since any may have the best checkpoint. It now lists sixteen at once, and reads no records in those that have nothing later than its own. That was not timed.

Two seconds of 403 did the same, since a part that is refused was taken for another user's at once. While the former part is missing, a bucket's refusals are now waited out for 30 s.
Test: `a_run_that_has_been_moved_waits_until_its_former_part_of_the_store_answers`. After a longer spell that spares the rest of the bucket, the run had to be started again.
It now goes on working, and tries those parts every 5 s. Once one shows the missing id, the epoch ends and the store is searched again: `a_run_that_has_given_up_its_former_part_of_the_store_commits_once_that_answers`.
