# How state comes back

**The problem.** Modellers write forward handlers only, and a router is too big to copy for each event.

Our first plan was an undo log. What first decided against it was how few events speculate: on 32 workers the main job ran 247 thousand of its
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

A snapshot is taken before an LP's first speculative event, and then after one event for each 64 bytes of the last snapshot, so that saving never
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

## Streaks, and snapshots in bulk

Once safe events ran in *streaks*, many at a time in one tight loop, a speculative one cost several times as much: 560 ns on the 5 ns dragonfly (8 workers of a shared machine), of which 210 went on saving. Four things changed together.

- Speculative events run in streaks too, with the fast path for their sends. Only an LP that has been rolled back is compared with what is unconfirmed.
- A list that a model marks with `in_bulk`, such as a router's ports, is saved by one copy of memory. The rest still goes through serde, so no field can be forgotten and the size is known.
  `Clone` would allocate for each list, and a hand-written save would have to be kept in step with each struct, so neither was built.
- The old format's library allocated while it wrote maps, which nobody had noticed. Snapshots now use `bincode`. The clock is read for one snapshot in 61, and not twice for each.
- A worker keeps its last 256 KiB of committed history, so that a snapshot can be shared across rounds.

Sends are still logged. With them in the fast path's lists that takes 2% of the time, and running events again to find them would make each rollback dearer.

**The cost of a speculative event** is measured on one worker, so that nobody waits. The run is timed with `--optimism none` and with a fixed window, and the extra time is put down to the events that
speculated. So it includes saving, committing and undoing. These are the means of two runs on a quiet machine.

| | window | events speculated | a safe event | a speculative one | ratio |
| --- | --- | --- | --- | --- | --- |
| quiet torus | 25 ns | 98% | 152 ns | 289 ns | 1.9 |
| 5 ns dragonfly | 50 ns | 97% | 100 ns | 273 ns | 2.7 |
| `corvane-1k` | 2 µs | 10% | 76 ns | 430 ns | 5.6 |

**The target of twice a safe event is met on the torus only.** Saving is no longer the main cost: in instructions on the dragonfly it is about a fifth, and the streak's own bookkeeping and committing are a third.
A speculative credit is also an ordinary event, where a safe one is passive. `corvane-1k` is the worst case, since few LPs run enough speculative events in a row to share a snapshot, and each one's next safe event leaves the fast loop.

## A format of our own for snapshots

`bincode` is no longer maintained. We looked for a library first, and timed each on up to 200 real states from the middle of a run: the best of 1,500 passes, in one program, on a busy machine.

| ns to take / to restore | `corvane-1k` router | its endpoint | torus router | its endpoint |
| --- | --- | --- | --- | --- |
| `bincode` 1.3 | 39 / 168 | 89 / 202 | 56 / 210 | 133 / 362 |
| `postcard` | 65 / 263 | 304 / 391 | 171 / 312 | 459 / 567 |
| `serde-wincode` | 43 / 194 | 209 / 199 | 127 / 252 | 348 / 432 |
| `bincode-next` | 94 / 163 | 164 / 297 | 131 / 262 | 244 / 483 |
| ours | 35 / 136 | 64 / 165 | 48 / 156 | 101 / 330 |

Each library took about twice as long or more to save an endpoint. `postcard` is the one to prefer, since checkpoints use it, and its snapshots are smaller, but it codes every number by its size. `bitcode` was not tried.
A snapshot never leaves its machine, so its format can be trivial: every number at full width, and nothing else. That is two small files in `crates/model/src/snapshot`.
Its sizes are those of `bincode`, so the rules for sharing a snapshot, which go by its size, are unchanged.
