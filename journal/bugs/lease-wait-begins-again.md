# With a host away, workers that kept being killed stopped all commits

**How it showed.** Found by an independent check. Of five hosts that were started by hand, one was off, and a worker was killed every 0.4 s. Checkpoints were taken and recorded,
but no `commit` line came in 30 s. With all five hosts there, or under a launcher, there were 16 to 19.

**Cause.** An epoch that lacks a host makes no commit until that host's lease to print has run out, which takes 0.7 s, or 1.7 s with the site's etcd. Each epoch began that wait again.
The simulation's recoveries are too slow for any checkpoint at that rate of kills. It shows the bug with a kill every 0.6 s.

**Fix.** The wait runs on through a leader's epochs, while they have the same members and none of those has restarted or had another leader (`tenure.rs`). To an absent host, such epochs are like one long one.
The wait for the site's etcd runs on likewise, while the numbers of its epochs show that it has granted no other leader's.

**Test.** `workers_that_keep_being_killed_do_not_stop_the_commits_while_a_host_is_away`. `no_host_is_overtaken_though_the_wait_for_its_lease_runs_on_through_epochs` checks that no line is late.
A review found that no test failed if the wait ran on though the members had changed. Now `the_wait_for_leases_begins_again_whenever_another_host_leaves` does.

**Cost.** None. The wait still begins again when the members or the leader change.
