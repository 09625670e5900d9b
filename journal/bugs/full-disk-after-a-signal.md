# A run without a launcher gave up its last checkpoint at the first failure

**How it showed.** Found by `scripts/faults seeds 2018`. The disk was full for 3 s just as a signal came, and the run printed `preempted` with no commit after 0.2 s, though it is to try for 60 s.

**Cause.** Only a launcher started a failed host again. A plain run is its own host, and ended with it.

**Fix.** While a plain run waits for its last commit, it starts its host again in the same process, after a pause that grows from 0.5 s to 4 s.

**Test.** `disks::a_run_that_is_stopping_for_a_signal_waits_for_room_for_its_last_checkpoint`.

**Cost.** If the failure lasts, the run ends 60 s after the signal, and no longer at once. A second Ctrl-C ends the wait. The later tries are told on standard error, but not in the host's log, and each leaves about three idle threads until the process ends.

**Checked independently.** If the host's records were lost in the pause, its next try printed an earlier commit. A process now prints no line below one that it has printed:
`disks::a_stopping_run_prints_no_earlier_commit_if_its_records_are_lost_meanwhile`. If its whole folder is removed in the pause, every try fails, and it exits after 60 s with nothing saved.
