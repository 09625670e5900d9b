# A sequential run hung when a handler's stack overflowed in the allocator

**How it showed.** A handler called itself without end, and allocated each time. `--sequential` and `--check-handlers` printed Rust's message about the stack, and then neither named the handler nor ended.

**Cause.** The stack overflowed inside the allocator, with its lock held. The thread is kept there for the watchdog to report it, and the watchdog allocates too. Under `--check-handlers` both used the shared heap.
Under `--sequential` and `verify` they had had a heap each, until [a process was given one](memory-grows-with-the-time-series.md).

**Fix.** A process that watches its own handlers keeps the C library's heap for each thread. The watchdog's thread stays out of the shared heap.

**Test.** `a_handler_whose_stack_overflows_in_the_allocator_is_named`.

**Cost.** Each allocation from the shared heap reads a flag of its thread.

**Checked independently.** It held under `--sequential`, `--check-handlers` and `verify`, with workers and on three hosts. Two cousins still hung, and are mended: a user's `MALLOC_ARENA_MAX=1`, which is now overridden,
and a stack that overflows with standard error's lock held, which the watchdog now does without. Tests: the two after that one in `habits.rs`.

**Checked independently.** A heap for each thread did no harm to a small sequential run under `ulimit -v` of 600 MB with `MALLOC_ARENA_MAX=1`.

**`explain`** had no watchdog. With a smaller `ulimit -s` than the run that it explained, it aborted, and named nothing. It now watches the replay of a run that has halted, and exits with status 1
(`explain_names_a_handler_that_needs_more_stack_than_it_has`). It sets no limit on time, since those handlers have returned before. The cost is a thread, and a heap for each thread.
The replay of delays is not watched, since it runs only the network model's handlers.
