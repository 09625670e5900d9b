# Q8: `ulimit -u` was reported as a lack of memory

**How it showed.** A run that could start no more threads advised the user to give it more memory.

**Cause.** The C library gives the same error for too many processes as for a stack that can't be mapped.

**Fix.** On that error the process tries to map 64 MiB. If it can, the advice names `ulimit -u`, and so does a failed `fork`.

**Test.** `runtime/src/memory.rs`: `a_thread_that_cannot_start_while_there_is_memory_is_put_down_to_the_limit_on_processes`.
The limit does not bind root, so in `crates/warpsim/tests/kernel/thread_limit.rs` a preloaded library stands in for it.

**Cost.** A lasting shortage ends a run only after a minute, and hosts after 15 minutes once work has begun. The other hosts wait 12 s for one that can't start its workers.

**Checked independently.** Under real limits of 1 to 60, as an unprivileged user, no run hung or spoke of memory. Each that
failed had status 1; a few give only the system's own words. The test fails without the fix.
With `--hosts` it broke: a host now ended with status 1, which its launcher takes for a lost machine, and was started again for 15 minutes
or more. It now ends with status 11. Test: `a_host_that_can_start_too_few_threads_is_not_restarted_for_ever`. The launcher also
waits for a command whose threads it could not start, since each such child used up a place for good.

**Checked independently.** A passing shortage ended runs within seconds, in three ways, each now with a test. Status 11 counted as a crash, and now
counts as an error, so the test above no longer demands an end after three tries. Workers that could not be forked were tried five times with no pause, and now
have one. And each checkpoint needed a new thread, without which it is now packed all the same. A lone run that can't start any other thread still exits with status 1, and can be resumed.
A third check found nothing: one host and three outlasted 40 s with no processes for workers, and a signal ended the wait at once.
That test now allows under 20 tries, since it had been left with no limit but the 15 minutes of any test.
A check of that limit counted 13 tries, and a busy machine makes no more than 18, since each pause is a quarter of the time so far. The exits for a lasting shortage were documented before these fixes.
