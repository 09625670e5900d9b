# Traffic that began late was measured from time zero

**Found by.** An independent test of the readers. A list of flows that begins at 2 s, as ns-3's do, had an accepted load of 0.00003 and not 0.33.

**Cause.** The default window began at zero, whatever the traffic did.

**A first fix was only a warning.** The figures stayed wrong, and every ordinary list of ns-3's got that warning.

**Fix.** The default window begins when the first entry does: at its `start`, plus the earliest time in its file. The warning is gone.

**Test.** `traffic_that_begins_late_is_measured_from_then`.

**Cost.** Rates and utilisations of such scenarios move. `output.measure = {}` gives the former window.
