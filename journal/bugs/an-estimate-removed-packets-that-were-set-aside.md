# An estimate removed packets that were set aside

**Found by** an independent test of the fixes to refusals, before any release had it.

**How it showed.** A `run --overwrite` was killed before its first commit. An estimate of its scenario in that folder then removed the finished run that it had set aside.

**Cause.** An estimate refuses a folder of packets, but did not look among the runs that were set aside.

**Fix.** It looks there too. No other command publishes without `--overwrite` in a folder that has such a run, but for the run that replaces it.

**Test.** `an_estimate_spares_the_packets_that_a_killed_overwrite_has_set_aside`.
