# A sequential run took a cluster's commit back

**How it showed.** Found by an independent check. One of five machines went down at 147 µs, and the others committed 178 µs. On that machine, `--sequential --until 157us` printed a `commit` line.

**Cause.** It took its floor from the records in DIR, and never asked whether the run had had other machines.

**Fix.** It applies a lone host's rule. If the missing machines could have committed by themselves, it says so and prints no `commit` or `resumed` line. It still writes `partial.json`.

**Test.** `floors::a_sequential_run_announces_nothing_on_a_machine_that_may_have_missed_commits`.

**Cost.** Those lines are also missing in the folder of a host that had missed nothing, since it can't know that.
