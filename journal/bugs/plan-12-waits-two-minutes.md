# Plan 12 of `faults short` sometimes takes 126 s, which is no bug

**How it showed.** It took 126 s of its 180, where it usually takes 6. In eight runs on a heavily loaded machine, three took 126 or 127 s.

**Cause.** The host whose disk was emptied is started again some 4 s later, and that is just when the other two finish. In all three runs they
exited within 0.5 s of its start, before it had reached them. It then waited 120 s for a majority, and exited with status 1.

**Fix.** None. Its disk is that of a host which has been started before the others, and such a host is promised its 120 s. The harness checks that it waits for all of them.
The others could stay up for absent hosts, but that would delay every run that has lost one, and only move the moment.

**Test.** That plan. The wait comes once at most, and begins within 4 s of the last fault, so over 50 s are to spare. At a load of 600 on 32 cores it took under 121 s.

**Cost.** None.

**With an etcd** there is someone to ask. In one attempt, a leader that had too few hosts read the run's key after 30 s, and went on alone if that had a commit.
Its test still failed, for a cause that was not traced, so it was taken out. `starts::with_an_etcd_a_host_that_misses_the_whole_run_…` is expected to fail.
