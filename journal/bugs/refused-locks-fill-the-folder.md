# A run that may lock no file made new ones for ever

**How it showed.** Every `F_OFD_SETLK` was refused with `EACCES`, as a security module does. The run never began, and made `.lock.1`, `.lock.2` and so on without end.
Before [locks became write locks](s5-stranger-locks-the-folder.md), it ran without one.

**Cause.** `EACCES` also means that another process is in the way. If no writer was seen, that was taken to be a reader, and the next file was tried.

**Fix.** After `EACCES` for nine files the lock counts as one that is not enforced, as on a file system that has none.

**Test.** `folders/refused_locks.rs`.

**Cost.** Such a folder has nine empty files for each lock.

**Checked independently.** The limit held for `EAGAIN` too. So a reader who had got at nine files, as after each `chmod -R a+r` in turn, let a second run in. That error is always
a real lock's, and now has no limit: `a_reader_who_is_in_the_way_of_many_locks_lets_no_second_run_in`. On a file system that says `EACCES` for a reader's lock, as SMB may, the limit still holds.
