# The timings of version 29, and of the builds before it

[The table at the end](#version-29-against-010) is of `080f8c6d`, in turn with 0.1.0 (`75b50a6a`). The main job took 6.0, 5.5 and 5.5 s against 11.3, 8.2 and 8.6, which is 1.55 times as fast. The aim was 2, and is **missed**.

The SHA-256 of its `result.json` began with `0a3de499657c` in all six runs, on one host and on four, as does that of the sequential result of version 29. The three benchmarks that have a kept result gave it too.
0.1.0 exited at once with status 1 under `--hosts 4`, and its message was not kept. `aurora-day`, `step-16k`, the other uneven scenarios and clusters were not timed.
The build lacks `f63295c6`, which shortens the start of `llama-24k`.

## How far to trust them

The machine's processors waited for their host's for this long, in seconds summed over all 32:

| turn | 0.1.0, which ran first | version 29 |
| --- | --- | --- |
| 1 | 202 | 100 |
| 2 | 33 | 30 |
| 3 | 12 | 2 |

So only the very last turn was quiet, and 0.1.0 had none like it. In that turn `step-256` took 21.6 s where it had taken 36.2, and `torus-short-links` 8.1 where it had taken 13.4.
Both builds' medians are therefore slower than a quiet machine's, and can't be compared with version 28's below.

- The main job's ratio is the firmest: 0.1.0's median was 8.6 s here and 8.2 below.
- 0.1.0 took 8.8 s for `ai-131k` below and 2.57 for `hot-groups`. Against those, the ratios would be 1.25 and 1.32, not 1.76 and 1.62.
- An earlier run of 0.1.0 took 62 s for `step-256`. Against that, the median gains 1.9 times and the quiet turn 2.9, not 3.08.
- Even the quiet turn's `on-chip-mesh` and `phold-remote`, 8.6 and 1.20 s, are slower than 0.1.0's medians below, 7.7 and 1.13. So version 28's loss on them may remain. Its loss on `rpc-chains` is gone.

## The figures of version 28

`8f7fd42c` and 0.1.0 ran in turn, three times each, on a 32-core virtual machine that ran nothing else. Times run from launch to published result, and the ratios are of medians.

| | every run, s | 0.1.0's, s | times as fast |
| --- | --- | --- | --- |
| the main job | 7.4, 6.4, 6.4 | 11.6, 8.2, 7.9 | 1.28 |
| … with `--set seed=6029` | 7.5, 6.2, 6.2 | 11.4, 8.2, 8.0 | 1.31 |
| `bench/torus-short-links` | 10.0, 9.6, 9.2 | 20.0, 12.7, 13.1 | 1.36 |
| `bench/fat-tree-collectives` | 11.5, 10.3, 11.2 | 17.6, 12.9, 12.6 | 1.15 |
| `bench/hyperx-hot-spots` | 17.3, 15.7, 17.2 | 38.4, 17.8, 17.4 | 1.03 |
| `bench/ai-131k`, an Ethernet fabric | 6.4, 6.1, 6.9 | 13.9, 8.8, 8.5 | 1.36 |
| `uneven/hot-groups` | 2.22, 1.95, 2.22 | 6.35, 2.27, 2.57 | 1.16 |
| `phold-local` | 1.07, 1.06, 1.12 | 3.91, 1.14, 1.10 | 1.06 |
| `phold-remote` | 1.20, 1.19, 1.21 | 3.83, 1.13, 1.11 | 0.94 |
| `optimism/on-chip-mesh` | 8.2, 8.3, 8.5 | 21.1, 7.7, 7.4 | 0.92 |
| `optimism/rpc-chains` | 0.47, 0.46, 0.47 | 0.50, 0.35, 0.37 | 0.79 |
| `optimism/shared-cluster` | 1.61, 1.48, 1.82 | 2.41, 1.57, 1.55 | 0.98 |
| `steps/step-256`, a whole training step | 46, 34, 36 | | |

Other machines took processor time from the first turn, above all from 0.1.0's. The small speculative runs are slower than in 0.1.0.
[Its entry](version-28.md#timings) has a second set of runs, with memory and `--hosts 4`.

## The figures of 0.1.0

Times run from launch to published result, with checkpoints on. Each row ran in turn with *the baseline*, commit `8592cfd`, and *the aim* is the ratio to it that we set ourselves.
Ratios are of medians. All machines are virtual and share their processors with others, so repeats differ by a tenth or more, and one set of VMs from another by far more.

| | every run, s | the baseline's, s | times as fast | the aim |
| --- | --- | --- | --- | --- |
| **One 32-core machine** | | | | |
| the main job | 8.6, 8.8, 8.7, 8.3, 8.7 | 11.2, 11.0, 11.0, 10.5, 10.5 | 1.27 | 1.7: **missed** |
| … with 800 workers | 9.5, 8.5, 8.1 | | | |
| … on 8 cores | 23.9, 21.0, 20.6 | 27.5, 29.7, 26.9 | 1.31 | 1.7: **missed** |
| … against the first version, `09e5b04` | 9.6, 9.3, 9.0 | 27.1, 26.6, 24.9 | 2.9 | |
| `large/aurora-day` | 35.4, 36.2, 28.5 | 63.7, 60.5, 51.0 | 1.71 | 2: **missed** |
| `large/fugaku-faults` | 22.0, 20.2, 17.7 | 34.1, 36.3, 31.6 | 1.69 | 2: **missed** |
| `large/llama-24k`, against `47b31c8`, which was quicker than the baseline | 6.3, 5.8, 5.2 | 20.1, 21.5, 19.1 | 3.5 | 2: met |
| `bench/fat-tree-collectives` | 15.8, 14.6, 14.7 | 20.4, 18.4, 18.4 | 1.26 | 1.5: **missed** |
| `bench/hyperx-hot-spots` | 25.5, 22.8, 20.8 | 26.1, 25.6, 25.2 | 1.12 | 1.5: **missed** |
| `bench/torus-short-links` | 16.8, 16.5, 16.7 | 21.9, 21.3, 20.7 | 1.28 | 1.5: **missed** |
| `bench/ai-131k`, an Ethernet fabric | 10.7, 10.8, 9.9 | | | twice the baseline's main job, in 12 GiB: met, in 3.4 |
| **The same, small and speculative runs** | median (worst) of five | | | at least 0.91 |
| `phold-local` | 1.13 (1.17) | 1.07 (1.14) | 0.95 | met |
| … to 200 µs, with 1 ns of lookahead | 0.71 (0.75) | 0.55 (0.57) | 0.77 | **missed** |
| `phold-remote` | 1.14 (1.21) | 1.04 (1.30) | 0.91 | just met |
| … to 100 µs, with no lookahead | 0.45 (0.47) | 0.41 (0.42) | 0.91 | just met |
| `corvane-19k` at a load of 0.004 | 0.48 (0.51) | 0.52 (0.54) | 1.08 | met |
| `corvane-1k` with links of 5 ns | 0.47 (0.52) | 0.49 (0.51) | 1.04 | met |
| … of 0 ns, to 100 µs | 0.46 (0.49) | 0.33 (0.35) | 0.72 | **missed** |
| the quiet torus of `scripts/bench-optimism` | 0.62 (0.78) | 0.64 (0.65) | 1.03 | met |
| its busy torus | 0.40 (0.41) | 0.48 (0.53) | 1.20 | met |
| `optimism/on-chip-mesh` | 7.9 (9.0) | 6.3 (6.9) | 0.80 | **missed** |
| **100 eight-core VMs** | | | | |
| the main job, `--workers 800` | 7.4, 7.9, 7.0 | 12.1, 10.7, 10.6 | 1.44 | 1.3: met |
| the main job, default flags | 6.2, 6.4, 6.1 | 9.2, 8.2, 8.4 | 1.35 | 1.5: **missed** |
| `corvane-wide` | 18.4 | 85.7 | 4.7 | 4: met |
| **25 of them, `--workers 200`** | | | | |
| `corvane-wide` | 39.8 | | | twice the time on 100: met |
| `large/aurora-day` | 22.4 | 73.2 | 3.3 | 1.5: met |
| `large/fugaku-faults` | 28.3 | 50.2 | 1.8 | 1.5: met |
| `large/llama-24k` | 18.0 | 66.3 | 3.7 | 1.5: met |
| **The main job with 800 workers, and faults** | | | | |
| no fault, before and after the next four | 6.9, 6.9 | | | |
| 24 busy loops on one VM | 8.1 | | | a fifth more: met |
| `--optimism unbounded` | 12.6 | | | ten times as long: met |
| a rack of ten VMs frozen | 9.9 | | | |
| one VM destroyed, in a run after those | 9.6 | | | 3 s more: met |

Clusters have not been timed since. The large workloads run only to the `--until` of `scripts/bench`. The VMs ran commit `723dea2`. The one machine ran `3a4e0c3`, which differs from it only in how runs keep checkpoints, branch and stop.

### On one machine

It is an AMD EPYC, and every scenario but `llama-24k` ran with `--set seed=9127`. All runs of one build gave the same digest. Where a network ran to its end, its latencies and its packets sent, delivered and dropped were exactly the baseline's.

The main job takes 257 core-seconds, where the baseline takes 329. Its workers are idle for 6% of the time, and those of the large workloads for 5 to 17%.
**Memory misses its aim** of 1.6 GiB: the main job takes 1.69, against the baseline's 1.55, and `aurora-day` takes 4.6 against 3.3. That is the price of [keeping each block's memory together](locality.md),
and that entry says what bounds the speed now. [The comparison](../docs/comparison.md) has the figures of other simulators.

### Eight-core VMs

Each VM ran `warpsim host SCENARIO --out DIR --hosts FILE --index I`. All twelve runs of the main job, with faults and without, published the sequential run's `result.json`, and each large workload had the digest of a run on one machine.

- **Not every VM works.** With default flags the main job chose 24 to 26. With `--workers 800` it kept 2 to 17 as spares, because they lost much time to other VMs, and the rest ran all 800 workers [in turns](seats.md). `corvane-wide` used 86.
- **A dense round** of the main job takes 10 ms among all of them, where the baseline's takes 16. A bare exchange of the same bytes takes 7 ms, and a skeleton that also computes takes 4.2 s for the dense phase.
- **The tail** from 250 µs took 75, 173 and 87 rounds with 800 workers, and 101 to 452 by default. The aim was 100, and is **missed** in four runs of six. The baseline took 229 to 339.
- **Balance.** The busiest host of the three large workloads spent 1.23, 1.17 and 1.68 times the mean on safe events, so `llama-24k` **misses** the aim of 1.5. No host was evicted, but for the one with the busy loops.
- **With unbounded optimism** the run undid 205 million events and had 291 suspensions, and its largest worker took 78 MiB.

`--hosts 4` on one machine took the main job 16.4 s against 9.9 s on one host, in a slightly earlier build. The aim was a quarter more, and is [**missed**](stolen-time.md#four-hosts-on-one-machine).

## Long runs of earlier builds

`corvane-long`, 219 billion events, took `47b31c8` 29 minutes, and its memory grew from 3.1 to 4.1 GiB. A build from shortly before `8592cfd` ran its first 170 billion events in under 9 minutes on 32 workers, and was then stopped.
That build **missed the target of being flat** within 10%. All processes together held 2,747 MiB after one minute and 3,056 at the end, which is 11% more, and 3,198 at moments.
[One cause](memory.md#creep) and then [three more](bugs/memory-grows-with-the-time-series.md) have been mended since. The run has not been repeated.
On 4 workers, `corvane-19k` with 900 messages an endpoint now grows by 7% between its second and its seventh eighth, where it grew by 14%.

## The last build, on a noisy machine

`61ab97f5` and 0.1.0 ran in turn on a 32-core VM, and took turns to go first. Both builds were far slower than on the quiet machine: `phold-local` took about 6 s where it takes 1.1 there.
So these ratios are rough. Each build gave one digest for each scenario, and the main job's is the sequential run's. No set was made on a quiet machine.

| | every run, s | 0.1.0's, s | times as fast |
| --- | --- | --- | --- |
| `corvane` | 6.87, 8.39, 9.21 | 10.01, 11.79, 13.29 | 1.41 |
| `corvane --set seed=90417` | 9.94, 9.98, 8.89 | 14.37, 12.32, 11.09 | 1.24 |
| `margay-256 --workers 1` | 1.14, 1.02, 1.29 | 3.08, 3.97, 3.62 | 3.18 |
| `margay-256-bare --workers 1` | 1.28, 1.89, 1.03 | 1.70, 1.81, 1.94 | 1.41 |
| `perm-uet --workers 1` | 1.35, 1.47, 1.98 | 3.30, 3.40, 3.03 | 2.24 |
| `perm-roce --workers 1` | 1.36, 1.52, 1.64 | 2.08, 1.74, 2.95 | 1.37 |
| `phold-local` | 6.68, 7.86, 6.30 | 7.41, 4.76, 6.35 | 0.95 |
| `phold-remote` | 6.79, 7.84, 7.62 | 5.89, 8.45, 9.85 | 1.11 |
| `hot-groups` | 6.92, 8.14, 9.74 | 11.21, 10.80, 13.01 | 1.38 |
| `step-16k --until 300ms` | 6.20, 6.42, 6.95 | 15.17, 11.71, 14.79 | 2.30 |
| `step-131k --until 200ms` | 12.63, 12.36, 10.51 | 19.36, 17.58, 24.02 | 1.57 |
| `rings131k --until 2ms` | 6.06, 5.85, 7.13 | 19.79, 15.70, 15.06 | 2.59 |
| `step-256` | 34.92, 30.62, 31.54 | 193.59, 97.57, 94.13 | 3.09 |

## Version 29 against 0.1.0

Commit `080f8c6d` and 0.1.0 ran in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. Each turn began with an untimed warm-up.
Times run from launch to exit, with a fresh `--out` and default flags, so with checkpoints. Ratios are of medians, and *the aim* is the ratio that we set ourselves.

| | every run, s | 0.1.0's, s | times as fast | the aim |
| --- | --- | --- | --- | --- |
| the main job | 6.0, 5.5, 5.5 | 11.3, 8.2, 8.6 | 1.55 | 2: **missed** |
| … with `--set seed=7451` | 6.2, 5.7, 5.5 | 12.6, 8.5, 7.9 | 1.50 | 2: **missed** |
| … with `--hosts 4` | 11.4, 10.9, 9.6 | did not start | | 1.25 times one host's time: **missed**, at 1.98 |
| `large/llama-24k`, to 738 µs † | 5.0, 5.2, 4.6 | 9.9, 8.3, 8.4 | 1.69 | 1.6: met |
| `large/fugaku-faults`, to 261 µs † | 20.7, 17.8, 12.0 | 29.7, 20.9, 24.2 | 1.36 | 1.6: **missed** |
| `bench/torus-short-links` | 13.4, 12.1, 8.1 | 18.9, 14.2, 12.5 | 1.17 | 1.6: **missed** |
| `bench/fat-tree-collectives` † | 13.7, 11.6, 8.4 | 14.1, 17.1, 15.5 | 1.34 | 1.6: **missed** |
| `bench/hyperx-hot-spots` | 18.5, 18.0, 13.6 | 23.2, 24.8, 22.5 | 1.29 | 1.6: **missed** |
| `bench/ai-131k` ‡ | 7.4, 7.0, 6.7 | 12.4, 12.0, 12.3 | 1.76 | 1.6: met |
| `uneven/hot-groups` | 1.91, 2.00, 1.95 | 5.66, 3.17, 2.94 | 1.62 | 1.6: just met |
| `steps/step-256`, a whole training step † ‡ | 36.2, 32.9, 21.6 | 117.7, 101.1, 83.1 | 3.08 | 4: **missed** |
| **Small and speculative runs** | | | | |
| `phold-local` | 1.14, 1.08, 1.09 | 3.91, 1.73, 1.29 | 1.58 | 1: met |
| `phold-remote` | 1.51, 1.35, 1.20 | 2.66, 1.39, 1.28 | 1.03 | 1: level |
| `optimism/on-chip-mesh` | 12.7, 10.0, 8.6 | 17.9, 10.0, 9.2 | 1.00 | 1: level |
| `optimism/rpc-chains` | 0.39, 0.27, 0.25 | 0.56, 0.49, 0.53 | 1.94 | 1: met |
| `optimism/shared-cluster` | 2.25, 1.84, 1.29 | 3.00, 1.97, 2.05 | 1.11 | 1: met |
| **Other simulators' workloads, with `--workers 1`** | | | | |
| `margay-256` ‡ | 1.10, 1.01, 0.94 | 3.06, 3.21, 2.81 | 3.02 | 2: met |
| `margay-256-bare` | 1.08, 1.42, 1.04 | 1.48, 1.44, 1.40 | 1.33 | 2: **missed** |
| `perm-uet` ‡ | 1.09, 1.77, 1.02 | 2.37, 2.43, 2.32 | 2.18 | 2: met |
| `perm-roce` ‡ | 1.28, 1.24, 1.10 | 1.82, 1.76, 1.77 | 1.43 | 2: **missed** |

† It has collectives that name no `algorithm`, and the default is [chosen differently](choosing-algorithms.md) than in 0.1.0. The two builds' counts of events are within 0.1%, but `step-256` now has 3.5% more.

‡ An Ethernet fabric, whose model and defaults [have changed](../CHANGELOG.md). But for `step-256`, the same traffic now takes 8 to 32% fewer events.

The last four scenarios are not in this repository.

- **Only `llama-24k` is of a later commit.** The present code has been [timed in turn only on a noisy machine](#the-last-build-on-a-noisy-machine), where the main job was 1.41 times as fast, and 1.24 on a new seed.
- **Most of the aims for large runs are missed,** and the main job's too. Four hosts on one machine take twice as long as one host: they pay for [frames and checkpoints](parcels.md).
- **The ratios are rough.** The machine shared its processors with others, and grew quieter from turn to turn. That favours the present build, which ran second in each. In [an earlier set](#how-far-to-trust-them)
  0.1.0 was quicker, and against those times `ai-131k` and `hot-groups` would miss their aims, and `phold-remote`, `on-chip-mesh` and `shared-cluster` would be slower.
- **Memory.** The main job's workers took 1.55, 1.44 and 1.44 GiB, against 1.66, 1.69 and 1.69. That is `total_worker_rss_bytes` in `run.json`. `fat-tree-collectives` takes more than it did: a median of 3.3 GiB against 2.6.
- **Results.** Each build gave one result for each scenario in all its runs. The main job's, on one host and on four, and those of the first three of `bench/`, are the sequential run's.

## The scaling of 0.1.0

![Speed against machines, for five workloads](scaling.svg)

`scripts/chart-scaling` draws that from [scaling.csv](scaling.csv). Its points are runs of 0.1.0, but for those under 25 VMs, which are of earlier builds on other VMs.

On 100 eight-core VMs with busy neighbours, a round of the main job took about as long as the slowest host's own part of it, plus a bare exchange among the hosts. Those were 8 ms each, where the median host needed 4.
[The timelines](stolen-time.md) show that the slowest lost nearly half of its time to other VMs.
