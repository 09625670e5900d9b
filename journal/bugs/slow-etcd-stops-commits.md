# An etcd that was slow for all stopped every commit

**How it showed.** Found by an independent test of the clients. With answers 0.8 s late, sound leaders were left out in turn.

**Cause.** A leader had 0.7 s for two calls, and a follower's probe 3 s for one. So the leader seemed to be alone at fault.

**Fix.** A request gets three times the last read's time on top of its limit. After a timeout, a read is timed in the background, so a dead member is still left as soon.

**Test.** `a_run_commits_though_its_etcd_is_slow_for_all_hosts`.

**Cost.** One more connection for each timeout.

**Hosts started by hand still never committed** with answers 1.2 s late, as an independent test found, since each lease was over before it came. A launcher's hosts lengthened theirs, which no other start waited for.
Now any leader first notes in etcd how much longer its leases are, and the next epoch waits that much longer. So a recovery's first commit comes two answers later while etcd is slow.
Tests, in the simulation: `late_lines::hosts_started_by_hand_commit_though_etcd_…` and `no_slow_answer_of_etcd_…`.
