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

The aims of 15 s and 10 s are missed. Four to eight hosts still begin to lead before they hear the first, and each dials a thousand. Every spare still syncs every record.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a host know? | The kernel's count of its time in the run queue | A late timer. A host that was stopped has that too, and would then be slow to miss a host that has really gone. |
| Who is patient? | Each pair, by the more crowded of the two | The whole run, by the leader's word. One crowded spare would delay the notice of any failure. |
| What stretches? | The waits for silent hosts, disks and listings | The protocol's whole clock. It is one line, but the 60 s of a hand-over and `--checkpoint-every` are promised in real time. |
| Which ports? | 7411 first | Only ports from the secret, so that runs never meet. `--join node:7411`, and firewalls that open one port for one run, would break. |

**A second wrong guess.** At first a false alarm raised the leader's factor for a minute. In the simulation the factor then sank, and the same alarms came again: 45 epochs in ten minutes. Now it lasts until no host is crowded.
That left 20 epochs, nearly all because a crowded leader took its launcher's late answers for a lost login. That wait now stretches too.
