# W11: credits that were counted early could change a result

**How it showed.** A model that reset a port's `Credits`, hid them while the port was down, printed them in a reason, or
lacked `as_credit` passed `--check-handlers`, and differed in parallel.

**Cause.** Only the parallel engine counts credits early, and it took what `send_credit` was given for a credit without asking
the model.

**Fix.** `send_credit` sends an ordinary event unless `from_credit` and `as_credit` agree, so that habit is harmless. The
others would need a hook on every write to a state, so the check names them. It runs each event once more with the LP's next
128 credits counted, and that must come to the same as to count them afterwards.

**Test.** `engine/tests/habits/credits.rs`, which also has a model that swaps two `Credits`.

**Cost.** One test in `send_credit`, which the compiler can work out for a sound model. Where credits are pending, the
check calls a handler three times and not twice.

**Checked independently.** Awaiting, recalling and hiding ports were gone through by reading, and the examples pass the check.
