# Where one machine's workers wait

## The problem

`step-16k` took 1,067 s on 32 cores, and its workers were idle for 40% of that. Thin runs were up to 1.5 times slower by default than with one worker, and 4 times on busy cores.

## Measuring

A build that was not kept timed every turn, and summed the rounds by kind and size. These are from a quiet 32-core VM, in microseconds a round, before Ethernet's packets became cheaper:

| phase of `step-16k` | share of the run (estimated) | a round | the mean worker's work | the slowest's | closing | late start |
| --- | --- | --- | --- | --- | --- | --- |
| gradient rings, one leaf for each worker | 60% | 154 | 100 | 142 | 6.5 | 3.8 |
| pipeline bursts, 140 busy blocks | 30% | 518 | 370 | 473 | 23 | 11 |
| scale-up messages alone, the rounds of 600 events | 10% | 58 | 9 | 48 | 5 | 2.6 |

**Most of the waiting is for the slowest core.** In the rings the busiest worker has a tenth more events than the mean, and takes 1.4 times as long. Over eight rounds it still takes 1.3 times as long, so that is no jitter which a little slack would absorb.
The likely cause is that some of a VM's processors share a core. With one leaf for each worker there is nothing to steal. Only [blocks smaller than a leaf](switch-slices.md) could win that time back, and on paper their shorter rounds would spend most of it.

Another 5 to 12% of the time went on trials of speculation in full rounds, where one round took 4 ms.

## What changed

| | before | after |
| --- | --- | --- |
| A lone host tries speculation only if its busiest worker has under 128 events in a round, and stops at once in a burst. The time in speculative rounds of a step on 4,096 GPUs, eight cores | 0.6 of 15.8 s | none |
| Solo rounds have no barrier to save, so there the limit is 8: `incast-roce` with one worker | 1.8 to 2.4 s | 1.1 s |
| The worker that closes a round reads one cache line of each output in place of ten, and most reviews deal without planning. Closing a burst's round, on 32 cores | 18 to 23 µs | 14 to 16 µs |
| Blocks are merged as for one worker while that is timed as quicker: `incast-roce` on 32 cores | 2.6 to 3.2 s | 1.0 to 1.5 s |
| A long window opens only once the quiet rounds have cost as much as its snapshots: the one window at the end of `phold-remote` | 0.08 to 0.16 s | none |

The timing build's own reads are in the time of closing, so the summaries' gain by themselves is not known.

Solo rounds, merging, the window and long windows now share one `Backoff`: a way that has lost some time waits for 64 times as long.

All together, on 32 cores, three runs in turn, in seconds. Every run of a scenario gave the same digest.

| | before | after |
| --- | --- | --- |
| the main job | 8.04, 6.51, 6.41 | 6.56, 6.21, 5.96 |
| `step-16k` to 400 ms | 3.56, 3.74, 3.49 | 3.50, 3.24, 3.12 |
| one pod's rings, to 10 ms | 1.49, 1.41, 1.40 | 1.50, 1.33, 1.32 |
| `step-256` to 2 s | 2.72, 2.88, 2.31 | 2.36, 2.36, 2.25 |
| `incast-roce` | 2.98, 2.86, 2.73 | 1.07, 1.04, 1.00 |
| … with one worker | 2.23, 1.91, 1.97 | 0.96, 1.01, 0.97 |
| `rpc-chains` | 0.49, 0.53, 0.50 | 0.28, 0.23, 0.22 |
| … with one worker | 0.24, 0.23, 0.21 | 0.25, 0.23, 0.21 |
| `ring16-roce` | 0.80, 0.80, 0.86 | 0.74, 0.72, 0.67 |
| `shared-cluster` | 1.61, 1.60, 1.52 | 1.38, 1.42, 1.27 |
| `on-chip-mesh`, with 1,000 messages | 3.54, 3.42, 3.64 | 3.70, 3.44, 3.04 |
| `phold-remote` | 1.44, 1.29, 1.33 | 1.62, 1.27, 1.19 |

The slow run of `phold-remote` took 38,000 rounds in place of 11,000, so its window was shut for a while. Why is not known.

The new timings also led the seeded simulation to a real bug. A recut changed the length of buckets, and with it how far a host's round went, after that host had reported itself at rest. A long window that was undone then lost an event. The span is now fixed at each GVT.

## What failed

- **Wrong guess: quiet blocks could run ahead as filler.** In the rings every busy leaf has mail in every round, and the quiet blocks have no events to fill anything with. Other pods' rings are a fifth of a second away, and greetings cross every 10 ms. It was not built.
- **`step-256` has eight busy leaves,** and its long windows take as long as the slowest of them. Its 24 other workers have nothing to do, whatever the barrier costs.
- **Merging by timing alone,** in rounds of up to 2,048 events. The time for an event depends on the phase far more than on the blocks. On 32 cores `ring16-roce` took 1.4 s against 0.8, and 400 ms of `step-16k` 4.2 against 3.75.
  Merging is now tried only while most of the time goes on rounds that are thin, or that sharing hardly helps.
- **Timing a way from its first round.** Waking workers and one undone window made the cut blocks look slow, and `ring16-roce` stayed merged on eight cores: 1.26 s against 0.6.
- **Making whole reviews rarer.** Dealing is cheap and follows the phases. Without it the step on 4,096 GPUs took 14.9 s against 13.3.
- **Heavier blocks where turns are short** made `torus-short-links`' events an eighth cheaper, and its workers waited for that much longer: 12.0 and 12.4 s against 12.5 and 12.6. It was reverted.
- **Offering the core every 60 µs while spinning,** in place of all the time, took `rings` 2.49, 2.86 and 2.32 s against 2.75, 2.53 and 2.42. It was reverted.

## The forecast

`check` left out greetings, Ethernet's sweeps and the wake-ups of routers with FIFOs, so it had as little as a quarter of the events. It also spread the events over a last timeout, which made RoCE's rounds look 40 times as thin as they are.
An event costs one worker 39 to 380 ns in 34 scenarios. A fit with seven constants was out by 0.4 to 2.5, so the forecast has only a term for thin rounds and one for the model's size.
