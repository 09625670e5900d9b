# A panic of the engine's passed for another's fault

**Found by** a reading of the tests.

**How it showed.** A panic in the loop over a quantum's events, between two handlers, halted the run as a bug of the design, which `--sequential` did not have.
One elsewhere in a worker was told as a worker's death, or as a handler that ran away. The run then recovered, and a test could pass.

**Cause.** For speed, the whole loop ran inside the one `catch` that is meant for handlers. Nothing caught a worker's other panics.

**Fix.** Only a panic that unwinds out of a handler is the handler's. Any other is named, with its place, as a bug in the program. In a debug build, which the tests use, it ends the run.
A release tries again as after any crash, and may leave the host out: another epoch has other timing, and bad memory causes panics too.

**Left as it was.** The engine's code that a handler calls, such as `send`, counts as the handler. A panic among hops or visits has that stretch run again with care, which the tests notice as a recovery.
`run.json` does not count recoveries by cause. The tests read the causes from the run's notices.

**Test.** `a_panic_between_two_handlers_is_blamed_on_no_design_handler_or_machine`, in `crates/warpsim/tests/kernel/habits.rs`. With the fix undone it had a false design bug.

**Cost.** A guard round each handler, which runs only when that panics. No release build was timed.
