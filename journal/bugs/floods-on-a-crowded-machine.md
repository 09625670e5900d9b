# A flood of connections stopped commits on a crowded machine

**How it showed.** Three hosts that commit every second shared three cores with 45 busy loops, and another user tried 20,000 to 50,000 hellos a second from a fourth. Each figure is one trial of a debug build, on a noisy machine.

| ports flooded | none | etcd's six | the hosts' three | all nine |
| --- | --- | --- | --- | --- |
| commits before, and the longest gap | 25 in 25 s, 1.2 s | 0 in 25 s | 19 in 30 s, 3.1 s | 0 in 30 s |
| after | 30 in 30 s, 1.5 s | 30 in 30 s, 1.7 s | 27 in 30 s, 2.8 s | 26 in 30 s, 2.0 s |

**Cause.** Connections were accepted and turned away on the two threads that carry heartbeats, which then were always busy, and waited long for each turn. And a gate that can't keep up has a full queue
in the kernel: a peer's knock is dropped, TCP repeats it after a second, and it then waited behind 4,096 others. Each checkpoint needs new links.

**Fix.** Each port is screened on a thread of its own (`transport/src/gate_thread.rs`), and only connections that have shown the secret reach the host's. The kernel's queue holds 256, and at a host's port two more
for each host. A host whose knock is not answered in 10 ms tries further sockets beside it, ever more slowly.

**Test.** `transport/tests/floods.rs`: `connections_that_are_turned_away_take_no_time_from_a_hosts_own_threads`, and one for each other part.

**Cost.** A host with peers has three more threads, and a dozen more files. Where its limits leave no room for one, that port is screened as before. A silent machine gets some 20 knocks in the first second of each dial.
One thread for all ports was not enough (1 commit in 20 s with all nine flooded), nor one for each with the long queue (6 in 20 s), nor finishing peers' handshakes on the host's threads. Two thirds of a gate's time are the kernel's.

**Recovery was still held up.** When a host was killed under such a flood at etcd's ports, the next commit came 25 to 29 s later, against 4 s without the flood or without the busy loops. Checkpoints went on. New connections to etcd, from the leader and
between members, knocked only as TCP does, and members' hellos had no pass.

Now the host dials them all, with a pass and further knocks (`Network::dial_relay`). A member's peers have `unix://` URLs, and it is given a SOCKS proxy on a socket in its private folder (`cluster/src/etcd/proxy.rs`).
So members need no keys, and etcd's ports answer as few strangers as a host's own.
On a crowded machine, with one core flooding the survivors' ports of etcd, one host of three was killed and started again, nine times. The second commit after that took 1.9 to 14.5 s before, and 1.8 to 2.9 s now.
The set-up with 45 busy loops was not run again.

Tests: `a_member_of_etcd_is_let_in_though_strangers_have_used_up_their_rate`, `so_does_one_that_dials_for_etcd` and `members_of_etcd_reach_each_other_only_through_their_hosts`.
The first now dials as a member does, since nothing can tell a hello that has no pass from a stranger's. `secrets_and_keys_are_only_in_files_that_no_other_user_can_read` now expects no file of keys.

It costs a host two files for each connection of its member, and a further copy of what that sends. It relies on etcd's use of `HTTP_PROXY` for such URLs, which 3.4.23 and 3.5.1 were seen to do. 3.6 has not been run.

**Checked independently.** 60 hosts started at once, and 40 at a round trip of 80 ms and 100 at 30 ms recovered in 6 s. But after an outage, 70 hosts dialled three times as often as before,
and behind a router that passed 10,000 packets a second commits resumed after 18 s, not 9 to 12. Now all of a host's dials share one rate of knocks, and none is given up within two round trips:
`a_host_that_dials_many_silent_peers_knocks_no_faster_than_for_one`. So a host that dials many dead peers gets through a flood more slowly.
