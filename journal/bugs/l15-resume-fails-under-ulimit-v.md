# L15: under `ulimit -v`, a run could not load its own checkpoint

**How it showed.** A run of 0.5 GB worked from zero under a limit of 8 GB. Its resume "ran out of memory" five times, and
exited with 1. `--check-handlers` ran out of memory too, once its tables were large.

**Cause.** The shared heap maps all the address space that is left but 32 MiB. A worker read its checkpoint before it had
entered the heap, and the check sorts and publishes its tables outside it.

**Fix.** A worker enters the heap first, and reads the message into a list of exactly its size. The check's heap takes only
half of the free address space.

**Test.** `warpsim/tests/kernel/limits.rs`: `a_run_loads_a_large_checkpoint_within_a_limit_on_address_space` and
`the_check_has_room_for_its_tables_within_a_limit_on_address_space`.

**Cost.** The room that a checkpoint took is not given back to the system, though the worker uses it again. Under a limit,
a checked model may have only half of it.

**Checked independently.** The script and the tests were run again, and hold.
