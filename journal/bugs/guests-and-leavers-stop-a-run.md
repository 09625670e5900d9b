# Guests and departing hosts stopped a healthy run

**How it showed.** Independent tests found that four sick guests ended a run, that a guest's folder of an earlier run stopped the commits for good, that a signal to removed hosts stopped the run, and that a launched host gave up its hand-over after 10 s.

**Cause.** Some counts took in hosts that were not listed, and others left them out. The time for a hand-over was granted only after its checkpoint.

**Fix.** "Most hosts" means most listed ones, for crashes, hung disks and signals. Each quarantined guest excuses a crash. Only listed hosts say which authorities the run has had. A host gets its minute as soon as the leader sees it off.

**Test.** `rosters::guests_whose_workers_crash_…` and `the_authority_that_a_guest_remembers_…` in the simulation, `a_signal_to_hosts_whose_lines_are_removed_does_not_stop_the_run`, and `rosters::a_launched_host_hands_over_…` in the cluster suite.

**Cost.** None. A guest's record of a later commit is still a floor, so the run announces nothing until it has passed that.
