# A worker outlived its host

**How it showed.** `processes::workers_that_outnumber_the_cores_take_turns_until_each_has_worked` hung once. Its host had been killed just as an epoch
began, and one worker was left waiting for the lock of its arena.

**Cause.** An earlier fix had a worker read its checkpoint into the shared heap, before its life was tied to its host's. Another worker of that seat,
which was tied already, could die with the lock held.

**Fix.** A worker waits for its host's first byte, ties its life to the host's, and only then enters the shared heap.

**Test.** Only that one, in the kernel suite, which shows it by chance. There is no aimed test yet, and the fix has not been checked independently.

**Cost.** One more system call as a worker starts.
