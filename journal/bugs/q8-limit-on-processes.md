# Q8: `ulimit -u` was reported as a lack of memory

**How it showed.** A run that could start no more threads advised the user to give it more memory.

**Cause.** The C library gives the same error for too many processes as for a stack that can't be mapped.

**Fix.** On that error the process tries to map 64 MiB. If it can, the advice names `ulimit -u`, and so does a failed `fork`.

**Test.** `runtime/src/memory.rs`: `a_thread_that_cannot_start_while_there_is_memory_is_put_down_to_the_limit_on_processes`.
The limit does not bind root, so no test sets it.

**Cost.** None.

**Checked independently.** Under real limits of 1 to 60, as an unprivileged user, no run hung or spoke of memory. Each that
failed had status 1; a few give only the system's own words. The test fails without the fix.
With `--hosts` it broke: a host now ended with status 1, which its launcher takes for a lost machine, and was started again for 15 minutes
or more. It now ends with status 11, which counts as a crash. Test: `a_host_that_can_start_too_few_threads_is_not_restarted_for_ever`. The launcher also
waits for a command whose threads it could not start, since each such child used up a place for good.
