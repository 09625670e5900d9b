# A design that deadlocked, and a run that stopped early, met their expectations

**Found by** an independent test of sign-offs.

**How it showed.** A torus that delivered 84 of 8,000 messages met a bound on its p99, with status 0. A run that stopped at 20 µs met a bound on its completion time that the whole run missed.

**Cause.** Each figure was judged whatever the outcome, though latencies cover only the messages that arrived.

**Fix.** `judge_all` in `report/expectations.rs` is told what the figures leave out. A time, a mean or a rate that missing messages could change meets no bound. Traffic that gets stuck also misses an implied `outcome = "completed"`. A partial result has no verdicts.

**Test.** In `folders/expectations.rs`: `a_design_that_deadlocks_misses_its_expectations_unless_it_is_expected_to`, `times_and_rates_that_leave_lost_messages_out_meet_no_bound`, `a_run_that_stops_early_has_no_verdicts`.

**Cost.** One lost message is enough to make an entry's p99 meet no bound. Counting it as endlessly slow would be kinder, but the result does not say which lost messages fell in the measuring window.

**Checked independently.** Expecting `deadlocked` to be false waived the implied expectation, and no longer does: `expecting_no_deadlock_does_not_excuse_a_job_that_never_ends`.
