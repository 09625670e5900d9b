# The report held every sample in memory

**Found by** an independent test of sizes.

**How it showed.** A probe's table of 10 MB took 1.2 GiB to draw.

**Cause.** Tables were read a whole column at a time, and copied twice.

**Fix.** `Table::scan` reads one group of rows at a time. Probes, the time series, timelines and the rows' histogram make two passes: one for the extent, and one to add up. Message sizes are counted by their rounded values, which gives the same percentiles.

**Test.** `a_reports_memory_does_not_grow_with_its_samples`.

**Cost.** Some columns are read twice.
