# Checkpoint files that vanished under a running host were not copied again

**How it showed.** Found by an independent check. One machine's checkpoint files were removed while its host ran. The last commit had two copies until the next checkpoint, so the loss of two more disks made the run compute it again.

**Cause.** Hosts looked only for lost pieces of rows, and read only those checkpoint files that they could list.

**Fix.** Every host looks every 10 s for its pieces, and for its files of the last recorded checkpoint. If one is gone, the next epoch copies it again.

**Tests.** `disks::copies_that_vanish_under_a_running_host_are_made_again_before_the_next_checkpoint`, and `a_vanished_checkpoint_file_is_missed_unless_it_is_old_or_removed_on_purpose` in the store's suite.

**Cost.** Two listings every 10 s on each host. A loss can go unseen for that long, and then costs a recovery.
