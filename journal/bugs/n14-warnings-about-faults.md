# N14: warnings about faults were missing or false

**How it showed.** A planted bug that never struck gave `completed` with no warning, which reads as a design that
survives it. `fault_after_end` was given for a fault that lost an acknowledgement and so changed the outcome, and after
one lost packet it missed a fault 50 µs after all traffic.

**Cause.** Nothing looked at planted bugs that were due in time. The traffic's end was guessed: the last delivery if
nothing was lost, and else the last timer.

**Fix.** A bug that strikes always halts the run, so every bug in a run that has a result gets a warning: the new
`bug_never_struck`, or `fault_after_end`. The traffic ends when the last bit has left any port, which the ports already
knew.

**Test.** `bugs::one_that_never_strikes_is_named` and `warnings::a_fault_is_late_only_once_nothing_more_is_sent`, in the
network suite.

**Cost.** There is a new warning, and the time in the text of `fault_after_end` moves. No event changes.

**Checked independently.** None of 93 warnings was false, and each of 120 planted bugs halted the run or was warned of.
