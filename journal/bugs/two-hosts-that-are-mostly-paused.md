# Two hosts that are both mostly paused commit only once in minutes

**How it showed.** Found by the project's own tests. Seed 4469 of `no_short_pauses_or_slow_listings_stop_the_commits`, which is beyond the seeds that run by default. Of two hosts with the site's etcd, the leader is awake for 0.12 s in every 2.86 s,
and the other for 0.56 s in every 2.16 s. One commit came after 118 s, and then none in 300 s.

**Cause.** A commit needs both hosts, and several exchanges between them in one epoch. They are seldom awake together, and nearly every epoch ends first, because one takes the other for dead.

On real processes an independent test paused both hosts for 1 to 5 s, with 0.3 to 1 s between. Timeouts grew by one step for each failed epoch, each of which took about 10 s, and every commit took half of that back. So did the lease.

**Fix.** A host knows from its own clock that it keeps being paused, and says so (`pauses.rs`). While the steady hosts are under half, or can't commit, the leader has all timeouts stretched as far as they go.
The longest gap between commits in that test's 120 s fell from 99 s to 32 s, in one run of each.

**A first fix fell short.** It asked only whether the steady hosts could commit. With a store one can, and seed 727 of the simulation still stalled, for want of a lease from the others.

**Test.** In the simulation's `unrest.rs`: `two_hosts_commit_though_both_are_mostly_paused` and `launched_hosts_commit_though_they_are_mostly_paused`, which were expected to fail, and `timeouts_stretch_for_paused_hosts_…`.
The test of short pauses now gives no seed an allowance.

**Cost.** For 20 s after such pauses, a machine that falls silent is noticed after 6 s and not 0.5 s.
