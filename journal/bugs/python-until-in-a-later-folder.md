# Python's `until` gave later figures in silence, if its `out` was past that time

**How it showed.** Found by an independent check. `run(design, out, until="50us")` returned the figures of 200 µs, or of the end.

**Cause.** A run that is past `--until` prints its last commit, and the package did not look at the time.

**Fix.** The package compares the time of the figures with `until`, and warns.

**Test.** `test_until_warns_if_its_folder_is_past_that_time`, in `python/tests`.

**Cost.** None.

**Checked independently.** It held.
