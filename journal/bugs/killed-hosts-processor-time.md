# `cpu_s` left out a killed host that no other outlived

**Found by.** It was a known issue.

**Cause.** Only the leader knew what hosts had used, and only its followers what it had.

**Fix.** Each host also tells its launcher, for every half second that it has used. The launcher passes all those figures to each host that it starts. They go by incarnation, so none counts twice.

**Test.** `cpu_s_counts_a_leader_that_was_killed_…`, which was expected to fail.

**Not mended.** Workers that are killed with their host have told nobody. Nor does anybody outlive a whole run that is killed.
