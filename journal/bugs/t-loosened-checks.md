# T: checks that had been loosened

| what was lost | how it is checked now |
| --- | --- |
| The simulation's wallet had a hash of each credit (81ab11e). The engine now adds credits up by itself, and they were worth 1 to 8, so one that was lost could hide behind one that was doubled. | `no_credit_is_lost_or_counted_twice` runs further seeds, whose credits are random numbers of 20 bits. The sum is then the hash. The old seeds stay, since only small credits meet a limit exactly. |
| The harness let a what-if compute its first checkpoint again, if all copies so far were lost (751962f). | The exception is gone. It hid [a bug](what-if-with-too-few-copies.md). |
| A commit of a leashed cluster could be 240 s late (0464b28). Before, it had to come before the run's end, some 5 s away. | The recovery simulation's `promptness.rs` demands a commit within 5 s of a start and of eight kinds of fault, in every one of 120 seeds. |
| The recovery simulation lost two disks at most (c5d3e5f). Before, it lost up to half of them, but after a third it excused a commit that a cold start without every host took back. | Since fc13a27c `storms.rs` loses up to half again, which is three or four of six to nine, and excuses nothing. `a_commit_holds_while_the_launcher_or_any_listed_disk_has_it` loses all but one, or all under a launcher. Both stop at two in the third of their seeds whose launcher loses its record as well, where a third disk is [a proved limit](l2-three-old-disks.md) with an expected failure. The aimed faults of `random.rs` stay at two. |
| Nothing tested states of 8 to 64 KiB (2b92eb0). | `nor_does_saving_a_state_of_8_to_64_kib` bounds their cost, and one design in 200 of the engine's simulation has states that large. |

**Why not the old limit in every test.** It was a race that nothing promises to win: with a load of 350, a sound etcd [lost it](../fault-findings.md#a-partition-test-that-raced-a-lone-host).
A busy machine can hold up any one recovery for any time, so the limit is in simulated time. A delay outside the protocol, in a host's own tasks, has only the cluster tests' 240 s.

**Test.** Of the storms' first 40 seeds, seven lose three or four disks. Each of the others failed with a bug planted: a credit that is taken back loses a bit; checkpoints wait 5 s after one recovery in twenty; events share no snapshot under 64 KiB.

**Cost.** None but the tests' time.

**Checked independently.** The what-if's check is the old one again, and the states' covers what none did. The wallet's has 20 bits where the hash had 64, which is enough. The first check of promptness took the quickest of
up to six real runs, which is to rerun a fault test until it passes, and was replaced by the one above. That was checked in its turn, and fell short of the old limit in two ways, both mended:
it did not ask that a host which returns is in the epoch that commits, and no host stayed away. Where one does, hosts that were started by hand first run for 2 s, since their leases hold commits up for their first 7 s.

**Checked independently**, once more. `promptness.rs` caught a planted delay in admitting a host, and one in the view change. It leaves out a leader that is heard and hears nobody, which stalls
the simulation for good. Over TCP that does not last: a silent link is replaced, and a new one needs a handshake. Five real hosts went on without such a leader within 8 s,
whether its firewall dropped all that came in or only packets over 150 to 1,400 bytes. With the rule there from the start they worked without it too, and said that their first etcd needs it (L2).
