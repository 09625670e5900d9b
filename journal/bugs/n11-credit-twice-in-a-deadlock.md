# N11: a credit that was returned twice went unreported in a deadlock

**How it showed.** With a planted `duplicate-credit` on a ring that deadlocks, 10 of 32 runs exited with 0 and published
a result.

**Cause.** A credit too many was noticed only when its buffer drained or overflowed. A buffer in a deadlock does
neither.

**Fix.** When a run ends, what each sender is owed is compared with what its far input holds. A difference halts the run
with a diagnostic that names the router and the port.

**Test.** `bugs::a_credit_too_many_is_found_in_a_deadlock`, in the network suite.

**Cost.** Those runs now exit with 3. The diagnostic is of the run's conclusion, so it has no event. The audit keeps two
sums for each input that is stuck.

**Checked independently.** 700 sound designs with faults, losses, planes, priorities, shared buffers, hellos and what-ifs, of which 127 deadlocked: none was halted. Nor was any planted credit missed.
