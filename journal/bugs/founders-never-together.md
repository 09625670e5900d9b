# Hosts that were never up together founded no etcd

A run no longer has an etcd of its own: [a run's id](../run-ids.md) has replaced that design.

**How it showed.** Seed 203803 of `no_hosts_that_come_and_go_stop_the_commits_of_enough_sound_ones`. Three of seven hosts, started by hand, kept restarting.
They had three of etcd's five members, so it was lost, and the four sound hosts never committed again.

**Cause.** A new etcd of such hosts needs every disk, and the leader counted only those that followed it at one instant: once to propose it, and once more to found it.

**Fix.** While etcd is lost, the leader keeps what each host has said (`witnesses.rs`). The word of one that has left counts while most hosts have been followers
since before it spoke: any commit that it has recorded since, one of those has recorded too, and has not restarted. That holds only where all hosts are needed anyway,
and nothing is proposed on such a word while the old etcd may get its quorum back, since the host may be gone for good.

**Test.** `hosts_that_are_never_up_together_all_agree_to_a_new_etcd`, and `a_host_that_has_left_for_good_without_agreeing_to_a_new_etcd_is_waited_for`.
`no_etcd_is_founded_on_the_word_of_most_hosts_once_they_have_left` fails without the rule that most hosts must have stayed.

**Cost.** The leader has a second copy of each status while etcd is lost. No format changes. Each host must still stay up for long enough to list its disk, and once to sync the new name.
A new leader begins afresh. Launched hosts that need fewer than all must still be there together.

**Checked independently.** It held, by argument and in one aimed simulation. A kept word is like a status that was long on its way, which founding always had to allow for:
a host that has agreed records nothing more for the old etcd, and the members' quorum is still counted among the hosts that are there. Moving most hosts to another hosts file
showed [an older bug](etcd-left-running.md).

**Still open.** Under a launcher, six of seven hosts found an etcd, and must be up together. If three take turns, the other four work and take checkpoints but print no `commit` line:
`launched_hosts_that_are_never_up_together_agree_to_a_new_etcd` is expected to fail.

**A fix that failed.** Counting kept words there too made that test pass. But it proposes an etcd on the word of a host that may be gone for good, and a founding that is then cut short needs every host.
So one dead machine stopped all commits, which is worse: `a_launched_host_that_has_left_for_good_gets_no_etcd_proposed_that_would_later_need_it`. It was taken out.
