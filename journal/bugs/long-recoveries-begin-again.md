# After thousands of epochs, a host that came and went could stop every recovery

**How it showed.** In the recovery simulation, with 20,000 ranges of rows, reports and the plan took 16 s. One host of five that was up for 12 s and away for 7 s
stopped all commits. So did a first host that restarted more often than that, and two that took turns.

**Cause.** Each loss of a member or the leader began the view change again. A host counted as steady after 6 s at most, which is less than such a plan takes.
And after a power cut no host has been in an epoch, so a restarted one took the lead back.

**Fix.** Once timeouts can stretch no further, a member must have followed for half of the time for which the leader has tried in vain, if those are enough to commit.
A host that has seen so many view changes counts as experienced, and leads in the place of one that is not and has no term.

**Test.** `hosts_that_come_and_go_do_not_stop_a_recovery_after_thousands_of_epochs`.

**Cost.** That takes 14 view changes, which were up to 11 simulated minutes there. A view change still moves some bytes for each range and host, in parts.

**Checked independently.** It broke: two hosts that had each led since they started, through many view changes and with no term, passed each other over for ever, and never committed.
A leader now becomes experienced while it leads (`two_hosts_that_have_each_led_in_vain_from_the_start_commit_once_they_meet`).
That held, since a claim changes only once, and never outranks a term. But with both a store and the site's etcd any hosts can commit, even none. So a host that began to lead after so many
view changes found nobody steady, planned an epoch of no hosts, and panicked. It now leaves nobody out until it is steady itself (`a_new_leader_after_many_view_changes_in_vain_does_not_leave_every_host_out`).
That held when it was read again: no follower has been there for longer than its leader, so only the plans of no hosts change.
