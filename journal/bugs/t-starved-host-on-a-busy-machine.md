# T: tests that starve a host failed on a busy machine

**How it showed.** At a load of 300 to 500, two tests of `cluster/moves.rs` "waited in vain until it is relieved".

**Cause.** The tests were wrong. A leader rightly relieves nobody while several hosts are short of cores, and on such a machine all are. With 16 busy loops on the core of four hosts,
a leader that was stopped most of the time was relieved only after 30 s, when the others happened to look well.

**Fix.** The three tests that starve a host load `own_cores.c`, which shows the other hosts a kernel that always has a core for their workers. Beside the same loops it then takes 2 s.
Their faults, waits and checks are the same.

**Test.** `a_leader_that_is_stopped_most_of_the_time_is_relieved_of_work_and_still_gets_the_result`, `a_relieved_leader_leaves_the_account_of_until_to_its_heir` and `a_commit_is_on_three_disks_though_a_host_is_relieved`.

**Cost.** None. A busy machine can still get another host relieved first, for late copies or silence, and the test then waits until that term is over.

**Checked independently.** The starved host's readings are real, and its relief is still demanded. These tests would no longer notice if sound hosts were wrongly measured as starved.
