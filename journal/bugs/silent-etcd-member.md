# An etcd member that was firewalled or paused was never replaced

A run no longer has an etcd of its own: [a run's id](../run-ids.md) has replaced that design.

**How it showed.** Found by an independent check. On nine hosts in three racks, one member of the run's own etcd fell silent while its host worked on. A minute later it was still a voter.
Then another rack lost power, and six hosts made no commit again. A learner on such a host was never promoted or dropped either, which held up every later replacement.

**Cause.** A member counted as sound as long as its process existed. Nobody asked it anything.

**Fix.** The leader makes a linearizable read through every voter, a second after the last round has ended. A round counts only if most voters answer within a quarter of its timeout, which grows from 4 to 32 s when they are slow.
A voter that fails for 12 s of such rounds is removed, right after one of them, and the user is told. A learner gets 20 s of them. Each failure doubles these times for its host, up to 32-fold, and each host whose learner fails
doubles the next learner's time. Hosts, machines and racks where no member has failed are tried first. When members move to better places, the new one now joins before the old one leaves, since it may never catch up.

**Test.** `silent_members.rs` in the recovery simulation, and `a_paused_member_is_replaced_so_that_commits_outlive_the_loss_of_another`.

**Cost.** Up to five small reads a second, on connections that stay open. While members move, etcd has one voter more for a moment, where it had one fewer. A new leader forgets which hosts have failed.
A firewalled host that would be a better place is tried again as a learner, in the end every 11 to 27 minutes. A second loss within about 15 s of a member's falling silent can still cost the quorum, and a learner that needs over 640 s is never promoted.

**A bug that this fix caused.** Found by an independent check of the fix. A rack that was paused for 20 s, or that refused only incoming connections and so still voted, lost its voters to the other two racks (2/2/1 became 3/2/0).
The loss of the rack with three then stopped commits for good. A silent voter was removed whatever its place, and its rack was then avoided.
Now it stays until a successor has been promoted, and only a host that leaves the spread over machines and racks no worse can be that successor. Of six voters, the one leaves whose absence gives the best spread.
It still leaves first if every host is a voter, or if etcd has removed a voter whose removal went unanswered: without that exception no successor could join, as `a_removal_whose_answer_is_lost_does_not_hold_up_the_next` showed.
That alone failed with a real etcd: a learner asks every member for its version, and waited for ever for a paused one. The member's proxy now ends that request after 4 s.
The tests are `a_rack_or_machine_that_is_all_silent_keeps_a_voter` and `commits_outlive_the_loss_of_a_rack_just_after_another_was_silent`. The test of a firewalled rack had demanded 3/2/0, and now forbids it.

**Its cost.** Replacing a paused member takes longer, while its successor waits for it: two that were paused together took 63 and 100 s, and not 14. A silent voter with no fit successor, such as the only host of a third rack, is kept without a notice while the run has spare hosts. If it really does not vote, the loss of another rack stops commits, as before the first fix.
Where every host is a voter, one that refuses only incoming connections is still removed, and etcd is a voter short until its successor catches up.

**Checked independently, and open.** One firewalled voter was replaced in 18 s, and commits then outlived two machines. But a voter that really does not vote is now kept if no fit successor can join, as in a rack that is firewalled
both ways. The loss of two more voters then stops commits, as it did before either fix. The second fix had changed the test of that case to one that the check judged weaker, so its old demand is back, as an expected failure:
`a_firewalled_rack_costs_no_voter_and_gets_members_again_when_it_is_mended`. The fix was kept, since what it mends takes two faults and this takes three.

**A member that hangs.** The independent check paused the member on the only host of a third rack, and the loss of another rack then stopped commits. No spare host was fit to succeed it, so it was kept in case it still voted.
Now the leader tells a member that hangs from one that it can't reach. The member's host holds its ports, so it accepts a connection, and a member that runs serves a serializable read even if it has no peers.
One that fails this in two rounds, and has been silent for the usual 12 s, leaves first, as if it had stopped. Its host is passed over only for one in as good a place, and gets twice as long for the next member.
So paused members no longer hold up their successors either. A host does not end its member by itself: if most members were paused, that would lose an etcd which may yet wake up.
The tests are `a_paused_member_on_the_only_host_of_a_third_rack_is_replaced` and the three after it, and `a_paused_member_on_the_only_host_of_a_third_rack_is_replaced_there` with a real etcd.
It costs one more read on each new connection for checks, and etcd is a voter short until the successor has caught up.

**A rack that is firewalled.** Five voters can't meet both demands. With none in that rack, one of the other two has three, and its loss stops commits even once the firewall is mended. With one there, the loss of two others does.
So the expected failure, which demanded five voters outside the rack, contradicted two tests that passed. Now two stand-ins join once no untried host is fit to succeed the silent voter, which gives 3/3/1.
They leave when all have answered for 30 s. With a real etcd there were seven voters 28 s after the firewall came, and commits then outlived two machines. Where the rack refused only incoming connections, they outlived another rack.
`a_firewalled_rack_costs_no_voter_and_gets_members_again_when_it_is_mended` now demands that commits outlive any two voters.

**Its cost, and what is left.** Meanwhile a commit needs four voters and not three. While the second stand-in joins, which took 3 s, and for 20 s if it can't, the loss of the rack with three voters stops commits even if the silent one votes.
A host where a member has failed is not tried as a stand-in. With too few machines for both there are none: `a_firewalled_rack_costs_no_voter_though_only_five_machines_are_outside_it` is expected to fail.
The loss of a rack while there are six voters is shown by `commits_outlive_the_loss_of_a_rack_while_only_one_stand_in_has_joined`, which is expected to fail too. Voters join one at a time, and one of two racks must get its third first.

**Two bugs that weakened tests had hidden.** A review found that this fix had given two tests 45 s in place of 30, and had moved the one against churn from nine hosts to twelve. With the old times and hosts, both failed.
Stand-ins came too late, since a learner in the firewalled rack first got 20 s. That first try now gets 10 s, if there are stand-ins to take. And when one of seven voters was lost with no machine to succeed it,
a learner in that rack, whose time had doubled, kept the six from becoming five. It now gets 20 s. The cost is that a successor in a silent voter's rack which needs over 10 s to catch up brings stand-ins in needlessly.
`a_firewalled_rack_sets_off_no_churn_and_holds_up_no_replacement` has its nine hosts and its times again. It differs from the old test in expecting 3/3/1 voters after 30 s and not five,
and in also demanding that the five at the end are well spread. The case of twelve hosts is `nor_does_it_where_there_are_machines_to_keep_seven_voters`, with 30 s as well.
