# An etcd that was slow for all stopped every commit

**How it showed.** Found by an independent test of the clients. With answers 0.8 s late, sound leaders were left out in turn.

**Cause.** A leader had 0.7 s for two calls, and a follower's probe 3 s for one. So the leader seemed to be alone at fault.

**Fix.** A request gets three times the last read's time on top of its limit. After a timeout, a read is timed in the background, so a dead member is still left as soon.

**Test.** `a_run_commits_though_its_etcd_is_slow_for_all_hosts`.

**Cost.** One more connection for each timeout.
