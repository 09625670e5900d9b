# Two hosts that are both mostly paused commit only once in minutes

**How it showed.** Found by the project's own tests. Seed 4469 of `no_short_pauses_or_slow_listings_stop_the_commits`, which is beyond the seeds that run by default. Of two hosts with the site's etcd, the leader is awake for 0.12 s in every 2.86 s,
and the other for 0.56 s in every 2.16 s. One commit came after 118 s, and then none in 300 s.

**Cause.** A commit needs both hosts, and several exchanges between them in one epoch. They are seldom awake together, and nearly every epoch ends first, because one takes the other for dead.

**Open.** No fix has been tried. Nothing is lost or wrong, and work goes on. More patience would slow the recovery from a real failure after any unrest.

**Test.** `two_hosts_commit_though_both_are_mostly_paused`, which is expected to fail.
