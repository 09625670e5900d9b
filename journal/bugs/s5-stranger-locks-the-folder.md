# S5: anyone who could list a folder could lock it

**How it showed.** Another user locked a stopped run's folder, and it could not be resumed. A sweep hung, or ended with status 0
and no run finished.

**Cause.** Locks were on the folders themselves, and on `.claim` and `.table`, which all could open.

**Fix.** Every lock is on a file that only its owner can open (`own::lock_file`). The folder is claimed before it is locked, so
one that is refused gains no file.

**Test.** `folders/other_users.rs`: `another_user_can_lock_nothing_that_a_run_or_a_sweep_needs`.

**Cost.** Folders gain `.lock`, which a colleague's `cp -r` can't read.

**Checked independently.** A finished, read-only copy without `.lock` was refused, and now tells its result:
`a_finished_run_that_was_copied_without_its_lock_and_made_read_only_tells_its_result`. After `chmod -R a+r`, another user who locked first
still kept a run out.

**So locks are now write locks** (`store/src/lock.rs`), which a reader can't take. If a reader's lock is in the way, the next file is used (`.lock.1`), and whoever gets a lock
looks for a writer in the others. No file is replaced, since that could let two runs in. Test: `another_user_who_may_read_everything_blocks_no_lock_and_rivals_are_still_kept_out`.
They are `fcntl`'s locks on open files (Linux 3.15) in place of `flock`'s. Two who come at the same instant by different files may both stand back.

**Checked independently.** A reader who took both kinds of lock on every file kept no run out, and of eight runs that began at once beside it only one got in.
