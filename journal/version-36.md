# Version 36 of the network model

It has only fixes. [The changelog](../CHANGELOG.md) lists the figures that move, and [bugs/](bugs/) has each cause.

## The kept results

All four were made again with `--sequential`, by a release build of `fd96487e`. That engine now takes no fast path. They ran side by side on a crowded machine, in 7 to 11 minutes each.
No digest moved. The main job's `mean_hops` went from 3.9657 to 3.9698, since it is now of the measuring window. No other figure moved.

## Against other simulators, and real machines

The same build was run through these again:

| script | result |
| --- | --- |
| `compare-ethernet` | 134 of 134 figures are within tolerance. |
| `compare-hardware` | Every cell of its table is as in 0.3.0. |
| `compare-gpus` | Collectives are as in 0.3.0. The median error of dense steps is 3.4% for 3.3%, and of steps with experts 3.9% for 4.0%. One large dense step ran out of time on the crowded machine, and counts as missed in that. |

## What the fixes cost

Release builds of 0.3.0 and of `2b9b4ad3` ran in turn, three times each, on 32 idle cores of an AMD EPYC. Each run was `warpsim run FILE --out NEW --json` under `time`.

| | 0.3.0: median (range), s | now | ratio | core-seconds | MiB |
| --- | --- | --- | --- | --- | --- |
| the main job | 5.87 (5.41 to 6.79) | 5.96 (5.61 to 6.16) | 1.02 | 177; 178 | 1,604; 1,612 |
| `bench/fat-tree-collectives` | 8.62 (7.91 to 9.49) | 8.92 (8.25 to 9.02) | 1.03 | 246; 250 | 2,774; 2,885 |
| `bench/hyperx-hot-spots` | 11.18 (10.43 to 11.76) | 11.25 (10.55 to 11.28) | 1.01 | 334; 337 | 3,187; 3,187 |
| `bench/torus-short-links` | 8.28 (7.71 to 8.54) | 8.16 (7.60 to 8.56) | 0.99 | 253; 250 | 1,533; 1,565 |
| `bench/ai-131k` | 6.62 (6.28 to 7.25) | 6.68 (6.17 to 7.10) | 1.01 | 184; 185 | 3,215; 3,283 |
| `phold-remote` | 1.22 (1.09 to 1.35) | 1.25 (1.22 to 1.33) | 1.02 | 34; 35 | 155; 155 |
| `optimism/on-chip-mesh` | 8.74 (8.27 to 9.75) | 8.85 (8.70 to 9.81) | 1.01 | 275; 278 | 95; 91 |
| `examples/llama3` | 0.84 (0.80 to 1.04) | 0.98 (0.91 to 1.05) | 1.17 | 1.7; 2.0 | 69; 69 |

Every new median is within the old range. The machine grew a seventh quicker meanwhile, and the new build always ran second, so a cost of a few percent can hide here.
The fat tree takes 4% more memory, beyond its range. `llama3` has 2.3% more events, and `ai-131k` 0.7%; their digests moved. The first four gave the digests of the kept sequential results.

An independent test saw three costs that were not looked into. A deadlock on a 32×32 torus that is sampled every 100 ns takes 4.3 s for 0.6. Recording `messages` is three times as slow where shortest paths differ.
At a loss of 5%, `dctcp` under `uet` sends less again but ends 1.5 to 3.3 times later in simulated time, which may be a wrong figure.
