# A run that may lock no file made new ones for ever

**How it showed.** Every `F_OFD_SETLK` was refused with `EACCES`, as a security module does. The run never began, and made `.lock.1`, `.lock.2` and so on without end.
Before [locks became write locks](s5-stranger-locks-the-folder.md), it ran without one.

**Cause.** `EACCES` also means that another process is in the way. If no writer was seen, that was taken to be a reader, and the next file was tried.

**Fix.** After nine files the lock counts as one that is not enforced, as on a file system that has none.

**Test.** `folders/refused_locks.rs`.

**Cost.** Such a folder has nine empty files for each lock.
