# A launcher said that nothing was saved, just after its commit at `--until`

**How it showed.** Found by an independent check, by reading. A signal while it waited for the parts of `partial.json` gave `preempted` with null.

**Cause.** The signal cut the wait short, the file could not be made, and a run that fails as it stops prints null.

**Fix.** The line has the time of that commit.

**Test.** `stores::a_launcher_that_is_stopped_as_it_waits_for_the_partial_result_names_its_commit`.

**Cost.** None.

**Checked independently.** None of 153 signalled runs hit that window.
