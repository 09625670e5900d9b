# W18: Python's `report` drew another sweep

**How it showed.** `report(a)` drew a later sweep of the same scenario, and sweeps in two threads returned each other's
table.

**Cause.** With no `out`, all sweeps of one file shared a folder.

**Fix.** Each different sweep or search gets a folder of its own. Where the caller gives two sweeps one `out`, `sweep`
and `report` check that the folder still lists the table's runs, and raise an error if not.

**Test.** `test_a_sweeps_report_draws_that_sweep_or_is_refused` in `python/tests`.

**Cost.** The default folders are now `NAME-sweeps/HASH` and `NAME-saturations/HASH`. Two different sweeps share runs
only if they are given one `out`.

**Checked independently.** A report of part of a table, and summaries with no key or with the seed varied first. Nothing broke.
