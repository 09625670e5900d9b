# The timings of 0.3.0

[The comparison before](timings-of-version-35.md) gave each build a turn of two minutes, and [the machine's drift passed for two losses](closing.md#two-of-the-losses-were-mostly-noise).
Here each run of `6bd11528` came right beside that of 0.2.3 (`763513f2`), and was first in the first, third and fifth pairs. The comparison was made once, and no run is left out.
[The performance page](../docs/performance.md#against-023) has the rest of the method, with processor time and memory. The machine's processors waited for their host's for under 7 s in any two minutes, summed over all 32.

| | every run, s | 0.2.3's, s | times as fast, by medians | … in each pair |
| --- | --- | --- | --- | --- |
| the main job | 7.3, 5.7, 5.7, 6.4, 6.2 | 6.8, 6.3, 6.4, 7.3, 7.2 | 1.09 | 0.93, 1.10, 1.12, 1.15, 1.16 |
| … with `--set seed=7451` | 6.1, 5.4, 5.6, 6.6, 6.3 | 7.0, 6.4, 6.9, 7.5, 7.1 | 1.15 | 1.15, 1.18, 1.22, 1.13, 1.12 |
| … with `--hosts 4` | 7.8, 7.3, 7.2, 7.6, 7.9 | 10.7, 9.9, 10.8, 11.3, 12.3 | 1.42 | 1.38, 1.36, 1.49, 1.49, 1.56 |
| `bench/hyperx-hot-spots` | 12.0, 11.3, 11.1, 12.5, 14.7 | 15.5, 15.0, 13.9, 15.7, 18.8 | 1.29 | 1.29, 1.32, 1.25, 1.26, 1.28 |
| `bench/torus-short-links` | 8.9, 9.0, 7.9, 9.0, 11.2 | 9.5, 9.8, 9.1, 10.5, 12.5 | 1.10 | 1.08, 1.10, 1.15, 1.18, 1.12 |
| `bench/fat-tree-collectives` | 8.7, 8.6, 8.1, 9.0, 8.8 | 9.8, 10.6, 9.3, 10.6, 10.5 | 1.21 | 1.13, 1.23, 1.16, 1.17, 1.19 |
| `bench/ai-131k` | 6.9, 6.7, 6.2, 7.0, 7.2 | 7.5, 7.5, 7.2, 7.9, 7.8 | 1.09 | 1.09, 1.13, 1.15, 1.12, 1.08 |
| `steps/step-256`, a whole step | 34.5, 26.6, 28.4, 30.6, 33.0 | 32.1, 29.3, 31.4, 33.3, 31.6 | 1.03 | 0.93, 1.10, 1.11, 1.09, 0.96 |
| `steps/step-16k`, with `--until 400ms` | 3.1, 3.1, 3.4, 3.5, 3.4 | 3.7, 3.9, 4.3, 3.9, 3.8 | 1.15 | 1.19, 1.24, 1.27, 1.13, 1.12 |
| … with `--hosts 4` | 4.5, 5.3, 5.3, 4.9, 4.9 | 9.0, 9.6, 10.0, 9.3, 9.5 | 1.93 | 1.98, 1.80, 1.88, 1.89, 1.93 |
| `phold-local` | 1.06, 1.01, 1.01, 1.03, 1.08 | 1.12, 1.15, 1.09, 1.16, 1.14 | 1.11 | 1.05, 1.13, 1.08, 1.13, 1.06 |
| `phold-remote` | 1.19, 1.18, 1.12, 1.19, 1.25 | 1.29, 1.30, 1.71, 1.41, 1.34 | 1.14 | 1.09, 1.10, 1.53, 1.18, 1.08 |
| `optimism/on-chip-mesh` | 8.3, 9.3, 9.2, 9.7, 10.6 | 9.2, 10.7, 9.9, 10.4, 10.1 | 1.09 | 1.11, 1.16, 1.08, 1.07, 0.95 |
| `optimism/shared-cluster` | 1.17, 1.28, 1.32, 1.29, 1.32 | 1.45, 1.67, 1.66, 1.71, 1.58 | 1.29 | 1.23, 1.30, 1.26, 1.32, 1.20 |
| `optimism/rpc-chains` | 0.25, 0.25, 0.27, 0.27, 0.26 | 0.26, 0.25, 0.26, 0.27, 0.27 | 1.02 | 1.01, 1.00, 0.96, 1.01, 1.05 |
| `corvane-1k` | 0.18, 0.18, 0.20, 0.21, 0.21 | 0.25, 0.25, 0.28, 0.28, 0.26 | 1.29 | 1.34, 1.33, 1.37, 1.37, 1.28 |
| rings, for a packet | 1.48, 1.49, 1.84, 1.61, 1.54 | 2.58, 2.71, 2.77, 2.79, 2.60 | 1.76 | 1.75, 1.82, 1.50, 1.73, 1.69 |
| bursts, for a packet | 3.04, 2.97, 3.44, 3.17, 3.04 | 3.26, 3.23, 3.42, 3.46, 3.35 | 1.10 | 1.07, 1.09, 0.99, 1.09, 1.10 |
| experts, for a packet | 5.33, 5.47, 6.04, 5.90, 5.29 | 10.47, 10.86, 11.42, 11.38, 10.62 | 1.99 | 1.97, 1.99, 1.89, 1.93, 2.01 |
| short, for a packet | 2.09, 2.12, 2.31, 2.25, 2.05 | 8.21, 8.24, 8.93, 8.39, 7.65 | 3.88 | 3.92, 3.88, 3.87, 3.73, 3.73 |
| inference, for a packet | 3.46, 3.46, 3.53, 4.06, 3.60 | 3.32, 3.47, 4.26, 4.05, 3.79 | 1.69 | 1.51, 1.58, 1.91, 1.58, 1.66 |
| rpc, for a packet | 2.04, 2.08, 2.18, 2.09, 2.08 | 2.52, 2.65, 3.06, 2.88, 2.63 | 1.27 | 1.24, 1.27, 1.41, 1.38, 1.26 |
| thin, for a packet | 0.66, 0.70, 0.79, 0.73, 0.67 | 0.64, 0.71, 0.74, 0.69, 0.66 | 0.98 | 0.97, 1.01, 0.94, 0.94, 0.98 |

For `rpc-chains` and `corvane-1k`, a run is the median of nine.

- No median is over 5% slower than 0.2.3's. Single pairs are: one of the main job, one of `step-256`, and two of the thin Ethernet.
- The main job's slowest run was the very first, just after the builds. Its ratio is below the 1.12 that was asked for, by medians. With another seed it is above.
- Four hosts take 1.22 times as long as one on the main job, and 1.46 times on `step-16k`, where 1.3 was wanted.
- The torus took 1.27, 1.30, 1.37, 1.54 and 1.53 GiB, against 1.00, 1.32, 1.31, 1.01 and 1.32. So its medians hide [a growth of about a fifth](closing.md#what-is-left). `step-16k` on four hosts takes 0.54 GiB against 0.34, and the cause was not sought.

## The table that these replaced

Commit `f85f5ca1` and 0.2.3 ran in turn, three times each, on a 32-core AMD EPYC virtual machine without AVX-512 that ran nothing else.
Times run from launch to exit, with a fresh `--out` and default flags, so with checkpoints. Ratios, core-seconds and memory are medians. Memory is `total_worker_rss_bytes` in `run.json`.

| | every run, s | 0.2.3's, s | times as fast | core-seconds; 0.2.3's | GiB; 0.2.3's |
| --- | --- | --- | --- | --- | --- |
| the main job | 6.3, 6.2, 5.6 | 10.8, 7.1, 6.5 | 1.15 | 185; 207 | 1.6; 1.6 |
| … with `--set seed=7451` | 6.6, 6.1, 5.2 | 10.9, 7.2, 6.2 | 1.17 | 183; 209 | 1.6; 1.6 |
| … with `--hosts 4` | 7.6, 7.5, 6.5 | 15.2, 11.0, 10.1 | 1.48 | 224; 284 | 1.8; 1.9 |
| `bench/hyperx-hot-spots` | 12.9, 11.7, 10.2 | 33.3, 15.8, 13.7 | 1.35 | 343; 481 | 3.1; 3.1 |
| `bench/torus-short-links` | 9.3, 8.3, 7.7 | 19.5, 9.8, 8.8 | 1.18 | 255; 299 | 1.5; 1.0 |
| `bench/fat-tree-collectives` † | 8.8, 8.4, 8.3 | 14.3, 10.6, 9.2 | 1.26 | 239; 299 | 2.8; 3.1 |
| `bench/ai-131k` † | 7.1, 6.9, 6.5 | 10.4, 8.0, 7.2 | 1.15 | 189; 211 | 3.3; 3.5 |
| `steps/step-256`, a whole step † | 34.7, 28.5, 25.1 | 36.5, 32.9, 29.5 | 1.15 | 193; 892 | 0.09; 0.05 |
| `steps/step-16k`, with `--until 400ms` † | 3.8, 3.5, 2.9 | 8.9, 4.1, 3.6 | 1.17 | 91; 114 | 0.35; 0.41 |
| … with `--hosts 4` | 5.3, 5.2, 4.5 | 10.6, 7.1, 8.4 | 1.62 | 149; 177 | 0.45; 0.36 |
| **Small and speculative runs** | | | | | |
| `phold-local` | 1.19, 1.07, 1.03 | 1.74, 1.09, 1.10 | 1.02 | 30; 32 | 0.09; 0.05 |
| `phold-remote` | 1.32, 1.19, 1.18 | 1.90, 1.26, 1.26 | 1.06 | 34; 35 | 0.15; 0.07 |
| `optimism/on-chip-mesh` | 10.5, 10.3, 9.3 | 17.0, 9.1, 8.7 | **0.88** | 324; 284 | 0.09; 0.06 |
| `optimism/shared-cluster` | 1.30, 1.32, 1.29 | 1.93, 1.64, 1.38 | 1.26 | 25; 46 | 0.09; 0.05 |
| `optimism/rpc-chains` ‡ | 0.36, 0.30, 0.26 (0.25 to 0.45) | 0.32, 0.28, 0.26 (0.24 to 0.40) | **0.92** | 1.6; 1.0 | 0.07; 0.02 |
| `corvane-1k` ‡ | 0.23, 0.21, 0.20 (0.18 to 0.26) | 0.38, 0.27, 0.30 (0.23 to 0.46) | 1.43 | 4.0; 6.5 | 0.07; 0.04 |

† It has collectives, whose default algorithms and costs [have changed](../CHANGELOG.md). Both builds delivered as many packets, but need not have sent them at the same times.

‡ Each figure is the median of nine runs. In brackets are the least and the most of all 27.

Every run of the main job with its own seed, and of the HyperX, the torus and the fat tree, gave the kept sequential `result.json`, byte for byte.

**A ratio may be out by a tenth or more.** Other machines on the same host slowed 0.2.3's first turn badly. The machine also grew quicker from turn to turn, and 0.2.3 ran first in each, which favours this release.
[The journal](timings-of-version-35.md#how-far-to-trust-them) also compares each build's best runs.

### Ethernet

These ran in the same turns, timed in the same way. The first six had `--workers 1`, and ran side by side, each on a core of its own. The last had default flags.
Ratios are of the median time for each delivered packet, since the two builds' traffic can differ. [The journal](timings-of-version-35.md#the-ethernet-scenarios) has the scenarios.

| | every run, s | 0.2.3's, s | millions of packets; 0.2.3's | ns a packet | times as fast |
| --- | --- | --- | --- | --- | --- |
| rings: an allreduce of 1,024 NICs | 1.50, 1.50, 1.51 | 2.72, 2.58, 2.60 | 18.29; 18.29 | 82 | 1.73 |
| bursts: 2,048 NICs send 32 MiB each to another pod | 3.21, 3.12, 3.10 | 3.44, 3.25, 3.28 | 4.64; 4.64 | 672 | 1.05 |
| experts: all-to-alls of 32 KiB | 6.14, 5.26, 5.40 | 11.86, 10.57, 9.85 | 4.71; 4.71 | 1,146 | 1.96 |
| short: all-to-alls of 2 KiB | 2.12, 2.08, 2.00 | 8.79, 8.23, 7.57 | 1.85; 1.85 | 1,125 | 3.97 |
| inference: DeepSeek-V3 decodes on 256 GPUs | 3.76, 3.54, 3.61 | 4.60, 3.58, 3.28 | 2.37; 1.50 | 1,521 | 1.57 |
| rpc: short calls beside bulk transfers, under RoCE | 2.12, 2.13, 2.06 | 3.18, 2.75, 2.55 | 1.42; 1.42 | 1,486 | 1.30 |
| thin: 16 NICs at 25 Gbit/s | 0.73, 0.68, 0.71 | 0.72, 0.70, 0.65 | 0.63; 0.63 | 1,138 | 0.99 |
