# Recovery with etcd as the one authority

[A run's id](run-ids.md) has replaced this design: a run no longer has an etcd of its own.

Who may commit, and how etcd comes back after a power cut, [have changed since](most-hosts.md).

**The problem.** The first protocol ([its entry](recovery.md)) elected its own leader and had three kinds of quorum. etcd could be taken out without any of its
tests failing, and so could a majority rule be weakened without any *random* test failing. A rack's loss took all copies of some file, and a failure cost 3 s.
`977d3a8` is the last commit with that protocol. [The new one](../docs/recovery.md) fits on a page.

## What was chosen

These were weighed on paper, and only the chosen ones were built.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| does work wait for etcd? | No: only `resumed` and `commit` lines do. | A new etcd serves after 0.45 s on an idle machine, and one that has lost its own leader after an election. Every run and every recovery would pay that. |
| who leads? | The host whose epoch etcd started last; before that, the first in the hosts file. | A lease in etcd. A run must start before its etcd does, and end without one, so the second rule is needed in any case. |
| must an epoch have most of the hosts? | No: three machines and etcd are enough. | With racks of unequal size, the loss of the largest would stop commits. |
| a member that restarts | It is replaced through a learner, whatever its disk holds. | An old disk can't be told from a current one. |
| most members gone for good | The run ends without `commit` lines, or founds a new etcd once every host is back. | Founding one with most of the hosts. The rest may be only cut off, with the old etcd, and committing. |
| three members or five? | Five, from five hosts up. | Three copies of a file outlive two machines, and three members do not. |
| where are a commit's files? | etcd has the manifest, but each view change lists the disks. | A manifest is wrong as soon as a disk is wiped or renumbered. |

**What is left of our own** is the rule for founding an etcd, and the order of leaders that etcd has not yet ranked. The second has no bearing on safety.

**What was lost.** One survivor of two, or half of four, used to print `resumed`. They reach no etcd quorum, so they no longer do. Two tests now wait for `started` there.
The fault checker demanded each record on a majority of all hosts; it now accepts all hosts of a smaller epoch, which three of 40 rack runs met when an eviction came on top of the rack.

## The code did not shrink by a quarter

| lines in `src` | recovery | cluster | catalog | together | balance |
| --- | --- | --- | --- | --- | --- |
| `47b31c8` | 3,027 | 2,204 | | 5,231 | 235 of those |
| `977d3a8`, with stored rows and streamed tables | 3,185 | 2,813 | | 5,998 | 235 of those |
| now | 2,853 | 2,588 | 242 | 5,683 | 244 more |

The guess was that consensus was most of the bulk. By a rough count it was 500 lines. Keeping a durable etcd whole takes as many: founding, learners, restarts and the client's calls.
Racks, and finding slow disks, added more. What did shrink is the host, where checkpoint files and pieces now share one path.

## The random simulation

It has a shared store, racks, and an etcd that gives only what Raft guarantees: each member's log is on its machine's disk, and any member that a majority would vote for may lead.
`scripts/weakened-rules` weakens 19 rules in turn, and the random tests alone must catch each within their 2,000 seeds.

With faults drawn independently, four of the first 18 were missed, all about founding or restarting etcd. Drawing only a few kinds of fault for each run, and striking just
after a commit, an epoch or a change to etcd, and removing a check that doubled another, caught one of them. The rest needed faults that are sequences: some hosts miss commits, and then only those come back.

**That found a real bug.** After a power cut, members restart once one more than a quorum is there, so that one with a current log is among them. But Raft may still elect
another, with the votes of two that lagged and one with an old disk, and the run then resumed below its last commit. The hosts' own records now set a floor at each such restart (`c5a62d7`).

## What else went wrong

- **Founding too early.** The first etcd was founded as soon as enough hosts were there, so a run of five had four members, and two failures took its quorum. Three of eight tries
  showed it. Members are now chosen only once the first epoch has waited for latecomers.
- **Blaming the wrong host.** A sound host whose two replicas both had slow disks looked slow itself. A copy now counts only by how much longer it took than the quickest at its other end.
- **Evictions that followed each other.** With room for one, each new eviction released the last, and a run that was slow wherever it worked spent its time moving. Now the first one stands.

## Checkpoints, and the cost of a failure

On 16 eight-core VMs a checkpoint of the main job is 11 MB a host. The workers pause for about 12 ms, packing takes 25 ms, and copying 230 ms behind the run. Runs with and
without checkpoints differ by about 80 ms for each, which the pause, the packing and a quarter of the copying match. The interval is 13 times that sum, so about 1 s.

The main job with default flags, on two sets of 16 eight-core VMs, in turn. Times run from the `started` line to `done`, and the hosts' launch adds 0.1 to 0.2 s. The first set had the protocol of
`c5a62d7`, and the second that of `3f0d1c3` and a faster engine. The second was far noisier. A machine was "destroyed" by stopping its processes, 0.7 to 7.5 s into the run, and then removing them and their disk.

| | first set, s | median adds | second set, s | median adds |
| --- | --- | --- | --- | --- |
| no checkpoints | 11.4, 11.5, 11.0 | | 14.0, 9.4, 11.2 | |
| default | 11.8, 12.3, 12.7 | 7% | 12.8, 10.9, 10.3 | within the noise |
| the leader destroyed | 14.7, 15.0, 14.5 | 2.5 s | 13.6, 11.7, 12.2 | 1.3 s |
| a host with an etcd member | 14.2, 14.1, 12.9 | 1.8 s | 13.6, 12.1, 13.6 | **2.7 s** |
| any other | 15.0, 14.8, 14.8 | **2.6 s** | 12.2, 13.3, 12.8 | 1.9 s |
| a rack, five of 15 hosts, one run | 16.3 | | 15.5 | |

So the aim of 2.5 s is missed narrowly in two of six medians. Work goes on 0.5 to 0.9 s after the fault. About 1 s of work is done again, and 15 hosts are up to a tenth slower than 16 for the rest of the run.
Two VMs that were really destroyed, the leader and then a member's, were also replaced in 0.7 to 0.8 s. Every run gave the sequential digest, and none recomputed a commit.

One host of 16 was then made slow, on `corvane-long` and the first set. The speed is that of the commits from 10 s on, against 193 M events/s on 15 hosts. One run each.

| that host | left out after | speed then |
| --- | --- | --- |
| stopped for 1.5 s in every 4 | 0.6 s, and never up for long enough to be taken back | 119% |
| stopped for 150 ms in every 200 | 1.4 s | 108% |
| a disk of 5 MiB/s | 4.3 s | 98% |
| a network of 100 Mbit/s | 10.3 s, since three checkpoints must be late | 91% |
| 50 ms of delay | 5.2 s | 103% |

**A machine lost and replaced every 5 s,** 24 times, in the main job with 1,800 messages an endpoint, on the second set: 141 s against 85 s, or 60% of the speed, with the same digest.

**A random one of seven hosts paused for 3 s, every 2 s.** At first there were 6 commits in 45 s, and 13 s without one: an epoch lived for 1.5 s, and its first checkpoint came after 1 s and took
0.8 s to store. Now each epoch that ends without one brings the next one's forward, which gave 12 commits and 6 s at most. But the run is no faster for it: 14 M events/s, a small part of its usual speed. A checkpoint
at an eighth of the last epoch's length was tried in the simulation only, and saved too little work when failures came every 1.5 s.

**Tried and dropped.** zstd at level 1 made a checkpoint of the main job 18% smaller than LZ4 (140 against 170 MB) and took 13% longer to pack, in one run each on a shared machine.
That was not worth a C library, so it was not committed or timed on VMs.

**Replaying only the lost share** from logged messages was weighed and not built. Of a failure's cost, about 1 s is work done again, and by estimate replay would cut that to 0.1 s. The
rest is the wait for the silent host, and one machine fewer. But every host would have to keep a second of its committed output, survivors would have to take on LPs without
a new epoch, and a second failure during the replay would need the present path anyway.

## Two failures that stopped commits for too long

On 0cc59d9 one of 40 `commits` runs, seed 7, ended with fewer than 3 commits (`a_quorum_announces_commits`). Its result was right. Three hosts on a leash lost a supervisor, and then the leader paused. The hosts' logs showed three causes.

1. **One failure counted as two offences.** A killed host was blamed for the broken link and then for its silence, and so was evicted at its first failure. Its record now names the epoch that it was blamed for, and silence in that epoch adds nothing.
2. **A host that commits needed was quarantined** for 10 s, because the woken leader's broken link was a second failure in a row. Such a host now gets one more try. It can't be spared for good: if it can't work, or can't reach another, the run would never end.
3. **Inherited pieces were copied one by one,** before the epoch's first checkpoint could be stored. With slow syncs that took 7 s. Eight are now copied at once. This has no test of its own, and the gain was not measured.

The first two each have a test in the simulation that failed first. Afterwards seeds 0 to 39 of `commits` passed, once each, on a shared machine, and so did seeds 0 to 6,999 of the simulation.
Seed 7 had 6 commits. How its faults fall depends on timing, so one pass is weak evidence.

**Not mended.** Three failures with no checkpoint between them still quarantine a host that commits need, and commits stop until its term is over. And a leader that is copying inherited pieces still asks for checkpoints, which wait in memory until it is done.

## Found later

Checked independently, one host that accepted no connections kept a short run going for over 180 s on an overloaded machine. Each try with it cost 10 s, it took two tries to leave it out, and it was then out for only 10 s.
It also came to lead again. A host that commits don't need is now out for 40 s, one more failure renews that, and those that have offended lately lead last. In simulation it is tried again about once in 40 s, where it was in 56 epochs within two minutes.
