# A leader that its launcher could not hear went on leading

**How it showed.** In an independent test of the launcher, no `commit` line came once the login to the leader was lost and could not be made again.

**Cause.** A launcher shows only the leader's lines, and no host knew whether it was heard.

**Fix.** The launcher answers each heartbeat. A leader that has had no answer for 5 s, while another listed host has had them for as long, is evicted. Hosts with no answers are the last to lead.

**Test.** `rosters::a_leader_whose_login_is_lost_makes_way_for_a_host_that_has_one` in the simulation, and `a_leader_stays_while_no_host_has_a_login_…` for the opposite mistake.

**Cost.** One short line a second to each host. With no launcher attached, a new leader takes over half a second later.
