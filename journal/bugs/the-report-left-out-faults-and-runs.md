# The report and `explain` left out faults, windows and runs

**Found by** an independent test of reports.

**How it showed.** A sweep with a halted run had only green verdicts. The charts marked neither a named endpoint's fault nor the default steady window. `explain` listed no outage of a dark circuit.

**Cause.** The verdicts were given only the runs that have a result. The timetable read `endpoint` only as a number, and the result's window only if the scenario said `"steady"`. `explain` read the faults' outages, and not the network's.

**Fix.** The verdicts count every run, and name those that were not judged. The window is the result's unless the scenario gives its times. Names and numbers have one reader. `explain` reads `Network::outages`. The marks of faults still come from the scenario, which alone has their labels.

**Test.** `folders/report_marks.rs`, and `test_a_run_that_met_a_bug_counts_in_a_sweeps_verdicts`, which fails with the program of 0.2.0.

**Cost.** None.
