# H5: a damaged file that could not be removed failed every epoch

**How it showed.** On a disk that had gone read-only, a run with a damaged checkpoint failed 31,000 epochs in 30 s.

**Cause.** Removing the file was the only way to keep the next view change from choosing it again.

**Fix.** A host also leaves such a file out of its own inventories, until it is written again. Only the leader lists a shared store, so a
follower that can't use a file there asks the leader to read it. If the leader can, the follower is blamed.

**Test.** `failing_calls::a_damaged_file_that_cannot_be_removed_is_passed_over` and
`a_file_in_the_store_that_no_host_can_read_is_computed_again`, in the cluster suite.

**Cost.** A new request between hosts.

**Checked independently.** By its script and by reading. Nothing broke.
