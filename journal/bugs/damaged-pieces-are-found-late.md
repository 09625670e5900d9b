# Damaged pieces of rows were not copied again

**How it showed.** In an independent check, two disks at a time were damaged, with commits between. In two runs of six all three copies of a piece were bad by the
end, and the run computed its rows again from zero. No commit was taken back, and the result was right.

**Cause.** A piece was not read again until the tables were merged, so a damaged copy counted as a copy. So did that of a checkpoint file, until it was loaded.

**Fix.** Each host reads all its files again and again (`cluster/src/storage/scrub.rs`), past the kernel's cache, and replaces a bad one with another member's copy. That needs no new epoch.

**Test.** `rows::a_damaged_piece_is_copied_again` and `rot::files_that_rot_under_a_running_host_are_replaced`, in the cluster suite.

**Cost.** A host reads up to 8 MiB or 64 files a second, and rests for 10 s between passes. So a pass over 10 GiB takes 21 minutes, and three copies that rot within one pass are still
lost. A host that starts reads up to 64 MiB at once, and its first `started` line and commit wait for that, for 20 s at most, in which a signal stops it with no new checkpoint. A `--store` is not read again, since it has no other copy.

**Checked independently.** Spoilt pieces of abandoned epochs are now removed too. By reading, one bad read could stay in the kernel's cache, confirm itself, and have the only copy removed.
Now the disk is asked again: `a_file_that_has_read_badly_once_is_next_read_from_the_disk`. `verify` still objects to damage that no pass came to before the run ended.
