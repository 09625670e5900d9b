# S5: anyone who could list a folder could lock it

**How it showed.** Another user locked a stopped run's folder, and it could not be resumed. A sweep hung, or ended with status 0
and no run finished.

**Cause.** Locks were on the folders themselves, and on `.claim` and `.table`, which all could open.

**Fix.** Every lock is on a file that only its owner can open (`own::lock_file`). The folder is claimed before it is locked, so
one that is refused gains no file.

**Test.** `folders/other_users.rs`: `another_user_can_lock_nothing_that_a_run_or_a_sweep_needs`.

**Cost.** Folders gain `.lock`, which a colleague's `cp -r` can't read. After `chmod -R a+r` the locks are open to all until the
next run closes them again.

**Checked independently.** A finished, read-only copy without `.lock` was refused, and now tells its result:
`a_finished_run_that_was_copied_without_its_lock_and_made_read_only_tells_its_result`. After `chmod -R a+r`, another user who locks first
still keeps a run out. That is open: replacing a locked file could let two of the user's own runs into one folder.
