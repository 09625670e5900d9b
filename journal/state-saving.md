# How state comes back

**The problem.** Modellers write forward handlers only, and a router is too big to copy for each event.

The starting design was an undo log. What first decided against it is how few events speculate: on 32 workers the main job ran 247 thousand of its
2.2 billion events on speculation. So state is serialised now and then, and a rollback loads it and coasts forward. That was reasoning; the rest is measured.

## Five ways

`e6fff90` has clones, an undo log and reverse handlers, and `505360b` adds snapshots of fixed width. `WARPSIM_TRIAL` chooses among them. The log and the
reverse handler cover PHOLD, and a router's packets and credits with all the queueing that they cause. Endpoints and greetings keep their snapshots.

These are medians of three runs of `505360b` on a quiet 32-core machine, each with the sequential digest, under the adaptive window. [The window's
entry](window.md) describes the workloads. Each cell is seconds, and in brackets the nanoseconds that it took to run a committed event and save its state.

| | 5 ns dragonfly | quiet torus | busy torus | hot spots | what the modeller writes |
| --- | --- | --- | --- | --- | --- |
| no speculation | 1.61 (358) | 1.79 (285) | 0.84 (216) | 0.55 (245) | |
| serialise as checkpoints do, with short numbers | 0.67 (677) | 0.76 (516) | 1.00 (462) | | nothing |
| **serialise at fixed width** | 0.59 (593) | 0.72 (508) | 0.84 (480) | 0.89 (541) | nothing |
| `Clone` | 0.49 (450) | 0.67 (374) | 0.78 (329) | 0.75 (432) | a guess at each LP's size |
| undo log | 0.47 (422) | 0.60 (364) | 0.76 (357) | 0.74 (423) | a hook before each write, and an `undo` for each container |
| reverse handlers | 0.47 (404) | 0.60 (356) | 0.65 (318) | | notes in the forward handler, and its mirror image |

On `phold-remote` an LP is two counters, and nothing matters: 0.62 s with snapshots and 0.64 s with the reverse handler, and in an earlier trial 0.82 s,
against 0.83 s with clones and 0.87 s with the log. In the dragonfly's thin tail the log and snapshots both took 0.19 s.

**The undo log is faster, by 10 to 20%, where nearly every event speculates, and we did not keep it.** It could not be hidden from modellers. A router's
ports could log themselves, but each queue needed its own hand-written `undo`, which is a reverse handler by another name, and a write that nobody hooks
gives a wrong answer only after a rollback. It also needs `unsafe` in the model API, and a test at each write of every safe event. The runs in which it
wins are small ones: the main job has almost nothing to gain. Reverse handlers buy little more, for more of the same risk.

Clones get half or more of that gain with plain Rust, but their size is unknown. `--memory` needs it, and so does the window, to stay away from an LP with
a long backlog. They are the next thing to try, with a pass that only counts bytes.

**The wrong guess** was that the format did not matter. Writing a port's numbers short, byte by byte, took three times as long as the model's handlers did.

A snapshot is taken before an LP's first speculative event, and then after one event for each 256 bytes of the last snapshot, so that saving never
costs much more than the events do. Loading waits until the LP next runs, since in a storm one rollback is
often followed by a deeper one. A suspended LP keeps what its handler changed until it is woken, so a diagnostic shows the state
at the point where the handler stopped, with no snapshot needed in a safe event or a sequential run.

## One log, or one for each LP

Each speculating LP used to own five lists, and every round looked through them all for fossils. Now a worker has one log, in pages of 32 events, which is
committed and freed in order without touching an LP. On the same machine, with the new window too:

| | before (`f659027`) | after (`505360b`) | fossils and rounds, ns an event |
| --- | --- | --- | --- |
| `phold-remote` | 1.83 s, 55 M events a second | 1.22 s, 82 M | 180, then 19 |
| the same to 100 µs, with no lookahead | 0.53 s | 0.37 s | 187, then 19 |
| `phold-local` to 200 µs, with 1 ns of lookahead | 0.89 s | 0.50 s | 186, then 15 |
| `phold-remote` to 20 µs, on four hosts | 0.86 s | 0.29 s | 2,176, then 23 |

The price is memory: an undone event keeps its place until its whole page is settled. The limit counts that.
