# Q7: a leader that lost packets kept the lead

**How it showed.** A leader that lost 15 to 30% of its packets evicted sound hosts for falling silent, one after another, and went on leading.

**Cause.** Silence was always blamed on the follower. Followers that gave the leader up came back to it, since it had the latest term.

**Fix.** Hosts report for how long they have been paused, and how often they have changed leader. So the leader can tell a host that lost touch while it
was running (`lapses.rs`). If most hosts have done so within two minutes, and one has twice, it forgives them, evicts itself, and waits long enough for another to lead.

**Test.** `a_leader_that_loses_packets_hands_the_lead_over_and_leaves_no_sound_host_out`, in the recovery simulation.

**Cost.** Where every link loses packets, the lead moves from host to host, with a view change each time. Of two hosts, neither can be told to be at fault.

**Checked independently.** With seven real hosts, a leader that lost 25% of its packets handed the lead over in 5 s. With such a follower, or 8% lost on every link, the lead stayed and commits went on.
