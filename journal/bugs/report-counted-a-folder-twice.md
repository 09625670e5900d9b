# `report` counted a folder twice

**Found by** an independent test of the report.

**How it showed.** `warpsim report loads *` had confidence intervals that were seven times too narrow.

**Cause.** A folder that was named twice was read twice, and its runs were pooled as further samples.

**Fix.** Each folder is taken once, by its canonical path. It costs nothing.

**Test.** `a_sweep_that_is_named_twice_is_reported_once`.

**Likewise** `warpsim report loads loads/runs/*` listed each run twice. A finished run that a named sweep lists is now left to that sweep, in either order: `a_run_that_is_named_beside_its_sweep_is_reported_once`.
