# Busy is not dead

## The problem

Forty users launched a small run each on the same four hosts, with one store, on three cores. In turn on one host their runs take 42 s. At `82387bb5` none had ended after 120 s, and they had printed over 100 false recoveries.

**The guess was wrong** that timeouts were the cause. A profile of the three cores showed that workers got 17% of them. The hosts' own threads took the rest: 41% in the runtime that carries links and disks, 30% in the protocol and its loops, 5% in the gate and 5% in the sampler of starvation.
A host woke about 300 times a second with nothing to do, at 30 to 60 µs each. 160 hosts wanted more than three cores for that alone, so no patience would have let the runs end.

## What was built

| change | what it removes, measured on one launched host |
| --- | --- |
| A launched host waits for signals and for its events, and polls for neither. | 100 wakes and 4 ms a second |
| A follower sleeps until a heartbeat is due. Processor time is read when it is awake anyway. | about 50 wakes a second |
| The sampler of starvation runs an eighth as often while workers mostly wait for cores. | up to 88 wakes and 3 ms a second |
| Under a launcher, all ports but the first follow from the run's secret. | A search for a peer made a TLS handshake with up to 16 other users' hosts. It now meets one at most. |
| [A crowded host slows down](../docs/recovery.md#busy-hosts), and says so in each message. | false alarms, and up to seven eighths of its heartbeats and probes |

These were not timed one by one on the forty runs, since a build took seven minutes. `scripts/weakened-rules crowding` shows what each rule of patience does in the simulation.

All forty now end with the right result, and workers get 57% of the cores. Both trials shared their machine and its disk with many builds.

| trial | in turn, s | launched at once, s | false recoveries | with `--workers 4` and no store, s |
| --- | --- | --- | --- | --- |
| first | 42 | 66 | 1 | |
| second, with `68965da1` | 27 | 106 | 3 | 72 |

So the aim of three times was met once and missed once. The false recoveries that are left were all of links that timed out, and none of a silent host.

## A thousand hosts

The same changes let spares sleep. A thousand hosts, of which about 150 work, ran on five cores that others used too. `763513f2` took 73 s to its first commit on six, and 59 s after its leader was killed.

| | to the first commit, s | after the leader is killed, s | dials at the start; after the kill |
| --- | --- | --- | --- |
| with the changes above | 17.0, 16.3 | 17.8, 10.6 | 124,000; 44,000 |
| `68965da1`: dials in turn, and fewer searches of ports | 16.9, 19.6, 19.1, 21.6 | 16.3, 12.3, over 70, 28.7 | 55,000; 15,000 |

The second lost, and was removed. Two of its starts or more had a false alarm, perhaps because a probe waited its turn. One more run is left out, since another program took all its cores.
The longest wait was not explained. But a crowded host then multiplied the 6 s that a thousand hosts wait anyway, up to 99 s, and it now adds 7.5 s at most.

A last run of the final code, in a build with assertions, took 21 s to its first commit, and five epochs and 37 s after a follower was killed. It was cut off at 110 s, before a commit had followed the leader's death.
Another took 27 s, and 9 s and 31 s after the two kills. In that one, rival leaders went on for 20 s, and five sound hosts were evicted for being slow to list their disks.

That missed the aims of 15 s and 10 s. Four to eight hosts began to lead before they heard the first, and each dialled a thousand.

## Rival leaders

The host whose turn came first dialled a thousand others at once, so every handshake ended late, and the next sixteen began to lead meanwhile. Each of those dialled all too.
These are single runs on six cores of a very busy machine. Hosts 0 and 1 share a core that no other host has.

| seconds to the next commit | from the start | a follower is killed | … frozen | the leader is killed | hosts that began to lead then |
| --- | --- | --- | --- | --- | --- |
| `5c4de069` | 14.2 | 10.3 | 21.7 | 20.0 | 17 |
| with the first three changes below | 12.8 | 5.8 | 15.5 | none in 90 | 8 |
| with all, in a build with assertions | 16.5, 13.7 | 5.9, 6.1 | 9.4, 13.2 | **7.9, 7.1** | 1, 1 |

| change | what it does by itself |
| --- | --- |
| A new leader calls 16 hosts, and four more for each that follows it. | Of the eight rivals, two gained many followers. |
| A host that waits for its turn sleeps, and works its turn out once. | It sorted all hosts 50 times a second. |
| No host is evicted for starving while many are crowded. | Four needless moves in a minute became none. |
| A follower dials its leader as soon as their link is closed. A crowded host waits longer for its turn. | Hosts learn of a death together, so they lead in their order. Before, host 1's last message went to a process that was still dying, and its next was due 2 s later. |
| Messages that have piled up come at one reading of the clock. A crowded leader of many sends fewer heartbeats, and asks less often for leases. | These are for the run with no commit, whose leader shared its core with 200 hosts. Its own disk's answers waited 7 s behind messages, each of which found a step due. |

**The last row is not proven on real processes,** since host 1 now always came to lead. Only the heartbeats have a test in the simulation. The rules of the other rows are planted in `scripts/weakened-rules`, but for the longer wait for a turn.

**A wrong turn.** At first a host probed its leader when a rival called it. That came too late for the host that should have led, and the closed link replaced it.
While it applied among few hosts too, it changed the simulation's dice, and `commits_go_on_under_pauses_that_move_from_host_to_host` met a gap of over 10 s. That test passes again, unchanged. But its trace is a real weakness:
once most hosts keep pausing, timeouts outlast the pauses, and a commit needs moments in which none is paused.

**Spares still record every commit.** Without a store or an etcd, a commit is safe because most of the listed hosts have it. If a fixed five kept the records, the loss of those five would leave the rest unable to say what the last commit was,
which is a weaker promise. The plan and the list of processes still name every spare too. A frozen leader's two neighbours each dial all hosts, and a frozen follower is missed only after 3 to 8 s on these crowded cores.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a host know? | The kernel's count of its time in the run queue | A late timer. A host that was stopped has that too, and would then be slow to miss a host that has really gone. |
| Who is patient? | Each pair, by the more crowded of the two | The whole run, by the leader's word. One crowded spare would delay the notice of any failure. |
| What stretches? | The waits for silent hosts, disks and listings | The protocol's whole clock. It is one line, but the 60 s of a hand-over and `--checkpoint-every` are promised in real time. |
| Which ports? | 7411 first | Only ports from the secret, so that runs never meet. `--join node:7411`, and firewalls that open one port for one run, would break. |

**A second wrong guess.** At first a false alarm raised the leader's factor for a minute. In the simulation the factor then sank, and the same alarms came again: 45 epochs in ten minutes. Now it lasts until no host is crowded.
That left 20 epochs, nearly all because a crowded leader took its launcher's late answers for a lost login. That wait now stretches too.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Crowded hosts

Each host asks the kernel how long it has waited for a core. If that is 50 ms or more at a stretch, the host is *crowded*, by a factor of 2 to 16: one for each 25 ms.
It waits that many times 0.5 s for others, and sends heartbeats and probes its disk less often, since those take the time that it lacks.
Every message carries the factor, and the receiver is as patient with its sender. A host that is paused or cut off has waited for no core, so between two hosts that are not crowded no wait changes.

If a leader and a host lose touch though both kept running, and either is crowded, the leader doubles the factor of every crowded host. A factor halves for each 10 s without such a wait.

### Sick hosts

A host may send its heartbeats and yet be unable to do its part. The leader is treated like any other: if it is the one, it resigns, and the next host leads.

| what is wrong | how it is found | what happens |
| --- | --- | --- |
| others can't connect to it, or it to them | epochs fail, and both ends of the link are blamed | the host with the most broken links, or else the most offences, is *quarantined*: it takes no part for a while, and is the last to lead |
| its workers crash or can't start | epochs fail | likewise |
| its workers are killed, or its links are closed | ten epochs in a row fail | likewise |
| it sees other files in `--store` than the rest | a checkpoint's files are missing there, and both the writer and the host that looked are blamed | likewise |
| its disk hangs, or its way to `--store` hangs or fails | each host syncs a byte every second, and reports how long that is taking; a listing or a record that takes a minute counts too, and that minute stretches like the wait for a silent host | it is quarantined until the disk answers, unless most disks are silent |
| one piece, pack, checkpoint file or table hangs, though its disk answers | each read and write has a deadline | another copy is read. If it is a write, the epoch fails and the host is quarantined for as long as it has hung; a lone host tries again under a new name. One that hangs as it copies the result exits with status 1 |
| it leads, and can't reach etcd | after 3 s the followers try etcd too | it is evicted if they get answers and it does not |
| it leads, and the launcher can't reach it | the launcher has not answered it for 5 s, and has answered another host for as long | it is evicted |
| it leads, and loses packets | most hosts lose touch with it within 2 min though they keep running, and one does twice | it is evicted, and they are not |
| it leads, and is deaf, or cut off from so many that it can't commit | hosts answer every leader that they hear, and each leader says whether those are enough | after 2 s the hosts that it does not hear leave it, and the rest do once another leader has enough |
| it can't write to its disk or list it, the store is full, or too many files are open | an error | it exits with status 1 |

Many hosts may be sick at once, as when a rack has a firewall. So members report every link that fails, and once failures recur, the leader waits a moment for all reports.
It then quarantines a small set of hosts that accounts for every failure since the last checkpoint ([`suspects.rs`](../crates/recovery/src/sickness/suspects.rs)), and releases any that
the new evidence clears. If those are half of the listed hosts, or commits need them, it takes one at a time until five epochs have failed.

Until a checkpoint is recorded, each failure that is blamed on a host renews the quarantines since the last one. A long quarantine ends at once if commits come to need the host.
When a leader is quarantined, its followers pass over the hosts that were leading beside it, which could not hear it and may be sick too.

Five crashes, or a hundred killed workers, with no checkpoint between them end the run. One more is allowed for each quarantined host, up to a minority of the listed hosts and any number of guests.

### What each failure leads to

[The manual](../docs/cluster.md#when-something-fails) has the usual ones. These are the finer points.

| what | what happens |
| --- | --- |
| a host is paused, destroyed or cut off, one way or both | it is left out after 0.5 s of silence (0.8 s with 100 hosts, and 1 s at most); the wait stretches while epochs keep failing or [machines are short of cores](../docs/recovery.md#busy-hosts), and is four times as long while the work gets on |
| two hosts reach the leader, but not each other | on the second try one sits out, for longer each time |
| a firewall keeps others from connecting to a host, or it to them | it sits out likewise, even if it led, and so does a whole rack of such hosts |
| a host's workers keep crashing, can't start, or keep being killed | likewise; if that happens on other hosts too, with no checkpoint between, the run fails with status 1. |
| `ulimit -u`, or a container's limit on processes, is used up | the run goes on without that host. A run on one machine starts itself again, for up to 30 s. If that does not help, or too few hosts are left, it says so and fails with status 1, and the same command resumes it. A sweep's runs fail likewise, and the same command runs them again |
| a host's disk hangs | after 5 s it says so, and sits out until the disk answers, even if it led or was publishing. If the run ends first, it exits with status 1 within two minutes. If most disks hang, the run says so and waits |
| only the leader can't reach etcd, or the launcher | another host leads |
| the store, the etcd or `DIR/launcher` is lost or dropped | work goes on without `commit` lines, until it is back or the run is started with [`--take-over`](../docs/recovery.md#taking-over) |
| all machines lose power | the same command resumes, or one with other hosts and workers. Without a store or an etcd, [enough hosts](../docs/recovery.md#the-authority) (all, if they are started by hand) must return before `commit` and `resumed` lines are printed again; without them the run still finishes, but `--until` exits with status 1 |
| the hosts file changes | each machine finds its checkpoints under its new number and address. By hand, `commit` lines wait for half of the former hosts' machines |
| a copy is lost or damaged | lost copies are made again. Each host [keeps reading its files](keeper.md#damaged-files), names any that is damaged, and replaces it with another host's copy |
| a file can't be read | it is tried again for a few seconds, and then passed over like a lost one, but not removed |
| one file hangs, on a disk that answers all else | the run says so. After [30 s or more](../crates/recovery/src/timeouts.rs) a read is passed over likewise, and a write ends the epoch. `--sequential` waits, since nobody could take over, and goes on once the file answers |
| `--store` answers with errors | the run says so and waits, or goes on without the hosts that alone are affected. A host exits with status 1 after 15 minutes, or after 2 if the store has never worked for it. If S3 says from the start that the bucket, the key or the region is wrong, it exits at once with status 2 |
| every copy of a checkpoint file is lost | a `recomputing` line; the run replays from an older checkpoint or from zero, checks the recorded digest, and only then says `resumed` |
| every copy of a piece of rows is lost | likewise, from the last checkpoint that does not list it, which is usually zero; damage in a `--store` may be found only at the end, when the tables are merged |
| every record of the last commit is damaged | likewise, to the time in the record's name, with no digest to check |
| a disk is full | that host says so and exits with status 1; the others go on |
| a handler loops (`--handler-limit`, 10 s of processor time), waits for that long, or aborts | the run replays past that event without speculation, and much further each time that speculation leads to another. If it happens without speculation too, the handler is named and the run fails with status 1 |
| an event is due after 213 days, or the run meets another [limit of the simulator](../docs/results.md#limits-of-the-simulator) | the run fails with status 1; `--until` gives all that comes before |

A handler that never returns is named by its LP, its time and its event's sender. The event and the state went with its process.

### Waits

[`timeouts.rs`](../crates/recovery/src/timeouts.rs) lists the waits of the protocol and of a host, each with its meaning. Those of a launcher, of links and of a sweep stand beside the code that uses them.
Nothing that repeats puts one off: a host that leaves and returns counts as arriving once, and the waits for more hosts last three times as long at most
if the leader keeps changing.
