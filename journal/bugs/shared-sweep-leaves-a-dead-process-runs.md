# The last process of a shared sweep left runs undone, with status 0

**How it showed.** Found by an independent check. One of two processes was killed early. The other did its own runs and exited with status 0, although the table had an `unfinished` row and the means lacked a seed.

**Cause.** A run that another process had claimed was never looked at again.

**Fix.** Before it ends, a process tries again to claim those that are unfinished, and does the ones that are free. If others still have some, it says so, and Python passes that on as a warning.

**Test.** `the_last_process_of_a_sweep_does_the_run_of_one_that_has_died`, in `crates/warpsim/tests/queue/sweeps.rs`.

**Cost.** None. A process that ends while others are at work still has status 0, since the table is then theirs to finish.
