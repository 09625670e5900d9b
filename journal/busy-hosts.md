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
