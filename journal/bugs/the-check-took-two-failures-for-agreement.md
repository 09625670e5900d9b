# `--check-handlers` passed a wrong visit if `finish` panicked

**Found by** a reading of the code.

**How it showed.** A visitor that differs from its handler passed the check if the model's `finish` panicked, as it may under `--until`.

**Cause.** The check compares a run that takes the fast paths with the reference. A run whose `finish` failed came to nothing, and two nothings were equal.

**Fix.** Their events and states are compared all the same, and a run that has failed agrees with none.

**Test.** `the_check_names_a_visitor_that_differs_though_finish_panics_in_both_runs`, in `crates/engine/tests/habits/visits.rs`. It failed with the fix undone.

**Cost.** None.
