# A worker outlived its host

**How it showed.** `processes::workers_that_outnumber_the_cores_take_turns_until_each_has_worked` hung once. Its host had been killed just as an epoch
began, and one worker was left waiting for the lock of its arena. By reading, a run could also hang at its very end, with its host alive.

**Cause.** An earlier fix had a worker read its checkpoint into the shared heap, before its life was tied to its host's. Another worker of that seat,
which was tied already, could die with the lock held. And nothing watched a worker that had sent its result, though it still frees memory. If it was
killed then, another could wait for its lock, and never send its own result.

**Fix.** A worker waits for its host's first byte, ties its life to the host's, and only then enters the shared heap. While some results are in and
others are not, the host's watchdog ends the epoch if any worker has been killed.

**Test.** `crates/warpsim/tests/kernel/dead_holders.rs` has one for each. No test can stop a worker within a lock, so a preloaded library
puts the other to sleep where it would wait.

**Cost.** One more system call as a worker starts.

**Checked independently.** The first fix held, and the attempt found the second case, whose fix held too: with a third of the workers killed
as they exit, on one host and on three, results were the sequential one's, and no epoch ended without a kill. A worker that is stopped before it
is tied stays until it is continued, and then exits.
