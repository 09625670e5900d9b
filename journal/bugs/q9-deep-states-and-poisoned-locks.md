# Q9: a deep state aborted the check, and a poisoned lock gave a false verdict

**How it showed.** A state that was nested too deeply for serde aborted `--check-handlers` with no advice. A handler that
panicked on speculation while it held a `Mutex` made a sound run exit with 3, at the next event that took the lock.

**Cause.** The check saved states outside any marked call, where the watchdog names nothing. And no rollback unpoisons a lock.

**Fix.** The check marks all of its work on an event, so the handler is named, with exit status 1. The watchdog's own
exit could still end in a segmentation fault, by unmapping the signal stack, so it now exits at once. A worker that panics at a
poisoned lock after an earlier panic ends its process. As after any abort, new workers pass that event without speculation.

**Test.** `the_check_names_a_handler_that_leaves_a_state_too_deep_to_be_saved` in `warpsim/tests/kernel/habits.rs`, and
`a_lock_that_a_speculative_panic_poisons_is_no_bug_of_the_design` in `overtaking.rs` beside it.

**Cost.** None for other models. Poison is known by the panic's words, so a handler that turns it into an `Impossible` of its
own, or a model that speculation changes in another way, is not helped.

**Checked independently.** Both tests hold. A real panic under a lock that `name` also takes ends with status 1 in parallel, and
not with its diagnostic. A lock that `finish` takes was tried too, and does no harm.

**Second fix.** The worker panicked again as it named the LP, and took that poison for speculation's. Now a
panic is described at once, by the process that had it, and only the poison of an earlier failure ends that process. So the diagnostic is the
sequential one, in which the name "can't be shown". Test: `a_panic_under_a_lock_that_name_takes_too_gets_its_diagnostic`. Each speculative
panic now prints its LP's state.

**Checked independently.** A handler's panic holds, also on two hosts. One in `start` or `finish`, under a lock that another block of the same
worker then took, still ended with status 1. Now a worker does both in ascending order, and after a failure leaves the rest out and steals no
more. Test: `so_does_one_under_a_lock_that_other_lps_take_as_they_start_or_finish`. `--check-handlers` names
such a model, with status 1, since the poison is something that its LPs share.

**Checked independently.** That holds on several hosts, with 12 workers on 2 cores, and in the seeded simulation with failures added to `start`
and `finish`. If handlers take the lock too, undoing what ran past the end may meet the poison. The run then restarts, and gives the same diagnostic.
