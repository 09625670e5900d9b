# H6: a passing fault was final at the launcher

**How it showed.** A disk that was full for 20 s, or an old host that held its folder for 4 s, retired a host for good, so a run of three never committed again. After a signal the
launcher left within 6 s, with no `preempted` line. A disk too full for DIR gave exit 2.

**Cause.** Three reported errors, one "bad input" or one giving up retired a host. A busy lock and any failure to make a folder or start a command counted as bad input.

**Fix.** No host is ever retired. Failures only lengthen its wait, and decide when the whole run is given up (`launch/failures.rs`). A commit forgives a host that gave up, and one that has not been
forgiven is no reason to wait. Only an error of the path itself is bad input. A result that the launcher can't write is fetched again. After a signal only the 60 s end the wait, and every exit with status 1 prints `preempted`.

**Test.** `tests/cluster/passing_faults.rs`, `a_host_that_gave_up_is_started_again_and_forgiven_at_the_next_commit`, `failures_are_hopeless_only_once_they_have_lasted_with_no_commit`.

**Cost.** A lasting error on most hosts, such as a missing etcd, is shown at once but ends the launch only after a minute, or after 15 minutes once work has begun. A host that
keeps failing may cost the others an epoch every 30 s. The launcher's protocol has a new error, `Busy`.

**Checked independently.** One thing broke, and is mended: three minutes of running wiped out a host's crashes, so one that ran out of memory later than that was restarted for ever
(`a_host_that_runs_out_of_memory_only_after_minutes_is_not_restarted_for_ever_either`). A launcher whose disk stayed full gave up after 15 minutes. Work got on beside a host that died every 3 s.
That mend made any error final if it came 15 minutes after a crash with no commit between, however well the host had been. Now only the count of
crashes is kept (`a_host_that_has_long_been_well_since_a_crash_is_not_given_up_at_its_next_error`).

**Checked independently.** A crash after 185 s without a commit was mended at once, and the third still ended the run.
