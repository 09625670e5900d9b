# A run that may lock no file made new ones for ever

**How it showed.** Every `F_OFD_SETLK` was refused with `EACCES`, as a security module does. The run never began, and made `.lock.1`, `.lock.2` and so on without end.
Before [locks became write locks](s5-stranger-locks-the-folder.md), it ran without one.

**Cause.** `EACCES` also means that another process is in the way. If no writer was seen, that was taken to be a reader, and the next file was tried.

**Fix.** After `EACCES` for nine files the lock counts as one that is not enforced, as on a file system that has none.

**Test.** `folders/refused_locks.rs`.

**Cost.** Such a folder has nine empty files for each lock.

**Checked independently.** The limit held for `EAGAIN` too. So a reader who had got at nine files, as after each `chmod -R a+r` in turn, let a second run in. That error is always
a real lock's, and now has no limit: `a_reader_who_is_in_the_way_of_many_locks_lets_no_second_run_in`.

**Second fix.** The same reader let a second run in on a file system that says `EACCES` for a lock that is in the way, as SMB may. Now a refusal counts towards the limit only if no lock is seen there.
Test: `no_second_run_gets_in_where_a_lock_that_is_in_the_way_gives_eacces`, in which a preloaded library stands in for it. Where every lock is refused, nothing can tell a live run from one that has crashed,
so a second run is let in there.

**Third fix.** On one machine something can tell: a live run has the file open. Its position in the file now says whether it holds it alone or shares it, and a rival looks for that in `/proc`
(`store/src/open_files.rs`). A note with a process's number would outlast a crash, and a heartbeat would let a second run in whenever the first is paused, so neither was built. Runs on two machines [see each other by their ports](limits-of-folders-and-locks.md).
Test: `a_second_run_is_refused_though_the_system_refuses_or_lacks_locks`.
