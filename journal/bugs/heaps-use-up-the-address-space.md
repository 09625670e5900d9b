# A heap for each thread used up `ulimit -v`

**How it showed.** Found by an independent check of the fix that has `explain` watch its handlers. On 32 cores, `explain` of a tiny run ran out of memory under limits of up to 2 GB. So did `--sequential`, as it had before.

**Cause.** Those commands give each thread a heap, so that a watchdog can report a handler that overflows its stack inside the allocator. Each heap sets 64 MiB of addresses aside.

**Fix.** `explain` does so only for an impossible state. Under a limit on addresses there are three heaps at most.

**Test.** `process_limit::many_threads_do_not_use_up_a_limit_on_addresses`.

**Cost.** Under such a limit, a watchdog that starts after other threads, as a sequential what-if's may, can share the handler's heap.
