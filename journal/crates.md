# Crates that build side by side

## The problem

A clean release build of `763513f2` took 391 s on 32 cores, and kept three of them busy on average. An edit of one digit in the tutorial's own
congestion control took 4 min 20 s. There were three causes:

- One unit of code for each crate, and two very large crates: `network` had 58,000 lines, of which 23 modules formed one cycle, and `warpsim` 20,000.
- The engines are generic, so their code was made in the last crate, `main.rs`, for three models at once. Any edit anywhere repeated that.
- A user's crate named `ModelKind::of::<Network>()`, and so made the engines again, with link-time optimisation over the whole program.

## What was done

All of it is pure moves. The 20 examples that have a result gave the same `result.json` before and after, and so did the main job and `ai-131k`.

| change | why |
| --- | --- |
| 16 units, with thin LTO | The cores are used. |
| `net-base`, `net-topology` and `net-workload` leave `network` | Only three things pointed back: the proof of freedom from deadlock, the start of an entry at an endpoint, and the routing's use of the whole scenario. The first two stay in `network`, and the routing is given the three values that it read. |
| `command`, `launcher` and `study` leave `warpsim` | `command` needed the network model for one function, which words a verdict. That is in `model` now, so an edit of the network rebuilds neither `command` nor `launcher`. |
| `catalog` takes `HostId`, `Owners` and `Totals`, and `partition` is new | The store, the transport, the balancer and the recovery no longer need the engine. The partition's 1,300 lines would have been most of `catalog`, so they have a crate. |
| `sim-credit` and `sim-ethernet` | Each has one function that is not generic, so the engines are compiled there, once. `warpsim::network()` uses them. |
| The tutorial's crate has Cargo's own release profile | With thin LTO, linking alone took 41 s after each edit. |

## What it gave

On a quiet 32-core AMD EPYC, six runs of each in turn, of `763513f2` and `2976114e`:

| | before | after |
| --- | --- | --- |
| a clean release build | 391 s | 99 s |
| the main job: median, and range | 6.94 s, 6.43 to 7.23 | 6.80 s, 6.41 to 7.03 |
| `bench/ai-131k` | 7.67 s, 7.13 to 8.02 | 7.76 s, 7.08 to 7.86 |

So 16 units cost nothing that can be told from noise, and there is no second profile. The units and the crates were not timed apart.

On a busy machine, the tutorial's crate built in 87 s, and an edit of `swift.rs` reached its first result in 6.7 s. Without LTO across crates, it took
9.9 to 11.1 core-seconds for `corvane-19k` on one worker, where `763513f2` took 10.0 to 10.5. The hot paths are generic or marked `#[inline]`, and Cargo's default still
optimises across a crate's own units. An earlier trial that was 28% slower had 64 units and no LTO.

## The second split

`network` still had 34,500 lines, and most of its folders formed one circle, though its files formed none. Every device takes `&Network`, which holds every device's design, and `Model::conclude` needs all the figures.

| option | verdict |
| --- | --- |
| Devices that are generic over their model, with `impl Model` on top | Not built. It changes nearly every signature of the hot paths. |
| One crate for all but the two fabrics | Not built. It leaves the knot, at 20,000 lines. |
| Designs below figures, figures below `impl Model for NetworkModel<F>`, and each fabric as an `F` above that | Chosen. Most files moved whole. |

So a router's design lies in `net-design` and its state in `net-credit`. What a device adds to the figures at the end of a run moved to its own crate. The figures take plain numbers, and know no port.

- Rust lets only a type's own crate implement `FromScenario` for it, and the build needs both fabrics. So the `Network` that programs see wraps that of `net-design`.
- `Flow`, `Ack`, `Echo` and `Telemetry` may gain fields, so other crates can't write them out. They got hidden constructors.
- `net-credit` depends on `net-ethernet`, since RoCE over credits uses the same NIC.
- The plain NIC of credit fabrics and the one with a queue for each class stay two. They share their outbox, their send queue and their trait, and the first is a fifth of the main job's time.

With 16 units against one, timed again on a quiet machine, the main job took 5.86 and 5.93 s, the HyperX 3.21 and 3.13, and `phold-remote` 1.42 and 1.33. So 16 stay.

## What was left

- **`model/src/kernel` stays in `model`.** A handler's `Context` writes straight into the calendar's buckets, and the narrow forms of events are part of its signatures.
  That can't move without changing `Model`, so it is no pure move. It goes with the trait for fast paths.
- `ModelKind::of::<Network>()` still works, and is slow to build. A test of `TypeId` inside it would not help: both branches are compiled.
- Items that were `pub(crate)` are now `pub`, and hidden from the documentation. The compiler no longer says when one of those falls out of use.
- This toolchain has neither Miri nor a sanitiser. The tests of the lists, the buckets and the shared heap's arenas pass under Valgrind's memcheck, which sees nothing within a heap of our own.
