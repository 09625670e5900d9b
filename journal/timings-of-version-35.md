# The timings of version 35, and of a build before it

[A later entry](timings-of-0.3.0.md#the-table-that-these-replaced) has every run of `f85f5ca1`, in turn with 0.2.3 (`763513f2`). This entry says how far to trust them, and keeps the table that they replaced.

## How far to trust them

The machine's processors waited for their host's for this long, in seconds summed over all 32:

| turn | 0.2.3, which ran first | `f85f5ca1` |
| --- | --- | --- |
| 1 | 425 | 6 |
| 2 | 6 | 2 |
| 3 | 1 | 1 |

So 0.2.3's first turn says little, and its median is in effect the slower of two runs. Both builds were also about a tenth quicker in the third turn than in the second.
The comparison was made once. Each build's best run gives a second opinion, though it too is mostly of the third turn, where 0.2.3 ran first:

| times as fast | by medians | by best runs |
| --- | --- | --- |
| the main job | 1.15 | 1.17 |
| … with `--set seed=7451` | 1.17 | 1.20 |
| … with `--hosts 4` | 1.48 | 1.57 |
| `bench/hyperx-hot-spots` | 1.35 | 1.33 |
| `bench/torus-short-links` | 1.18 | 1.14 |
| `bench/fat-tree-collectives` | 1.26 | 1.11 |
| `bench/ai-131k` | 1.15 | 1.10 |
| `steps/step-256`, a whole step | 1.15 | 1.18 |
| `steps/step-16k`, with `--until 400ms` | 1.17 | 1.23 |
| … with `--hosts 4` | 1.62 | 1.59 |
| `phold-local` | 1.02 | 1.06 |
| `phold-remote` | 1.06 | 1.06 |
| `optimism/on-chip-mesh` | 0.88 | 0.94 |
| `optimism/shared-cluster` | 1.26 | 1.07 |
| `optimism/rpc-chains` | 0.92 | 1.00 |
| `corvane-1k` | 1.43 | 1.35 |

For the last two rows, a run is the median of a turn's nine.

- `on-chip-mesh` is slower by either measure, as it was in the table below. Its cause was not sought here.
- `rpc-chains` was slower in two turns and level in the third. It took over half as much processor time again in all three.
- The main job's 6.2 s is more than the 5.3 s below, but those are of different machines, and 0.2.3 was slower here too: 7.1 s against 6.7. The two builds since 0.2.3 were not timed against each other here. The ratio to 0.2.3 fell from 1.28 to 1.15, so these runs show no gain of the main job since `71fd2509`.
- The bursts gain 5% on one worker, which is less than [paged mail](paged-mail.md) gave in its own trial of that scenario, 1.12.

## An earlier build against 0.2.3

Commit `71fd2509` and 0.2.3 ran in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
Times run from launch to exit, with a fresh `--out` and default flags, so with checkpoints. Ratios are of medians. Memory is `total_worker_rss_bytes` in `run.json`.

| | every run, s | 0.2.3's, s | times as fast | core-seconds; 0.2.3's | GiB; 0.2.3's |
| --- | --- | --- | --- | --- | --- |
| the main job | 5.5, 5.3, 5.2 | 7.2, 6.2, 6.7 | 1.28 | 160; 198 | 1.4; 1.6 |
| … with `--set seed=7451` | 5.6, 5.6, 5.2 | 7.5, 6.0, 6.6 | 1.19 | 167; 194 | 1.4; 1.6 |
| … with `--hosts 4` | 7.2, 7.1, 6.6 | 11.9, 9.8, 10.3 | 1.45 | 194; 264 | 1.6; 1.9 |
| `bench/hyperx-hot-spots` | 12.2, 11.2, 10.7 | 16.9, 13.7, 13.2 | 1.22 | 334; 419 | **4.1**; 3.1 |
| `bench/torus-short-links` | 7.6, 8.1, 7.7 | 10.4, 8.6, 8.5 | 1.11 | 237; 260 | 1.3; 1.3 |
| `bench/fat-tree-collectives` † | 9.1, 9.0, 9.0 | 10.7, 9.2, 9.1 | 1.01 | 253; 259 | 3.0; 3.1 |
| `bench/ai-131k` † | 5.7, 6.1, 5.9 | 8.3, 7.0, 6.6 | 1.19 | 158; 183 | 2.9; 3.3 |
| `steps/step-256`, a whole step † | 22.6, 25.5, 22.9 | 33.3, 29.6, 29.2 | 1.30 | 153; 868 | |
| `steps/step-16k`, to 400 ms † | 3.9, 4.2, 3.9 | 3.7, 3.7, 3.7 | **0.94** | 96; 100 | 0.3; 0.4 |
| … with `--hosts 4` | 7.0, 6.7, 7.9 | 9.0, 8.7, 8.6 | 1.24 | 151; 181 | 0.3; 0.3 |
| **Small and speculative runs** | | | | | |
| `phold-local` | 1.13, 1.21, 1.16 | 1.09, 1.13, 1.09 | **0.94** | 33; 31 | |
| `phold-remote` | 1.31, 1.34, 1.26 | 1.22, 1.37, 1.22 | **0.94** | 35; 34 | |
| `optimism/on-chip-mesh` | 9.9, 10.9, 9.3 | 9.2, 8.9, 8.3 | **0.90** | 310; 279 | |
| `optimism/rpc-chains` | 0.27, 0.30, 0.27 | 0.24, 0.26, 0.29 | 0.96 | 1.1; 0.9 | |
| `optimism/shared-cluster` | 1.62, 1.71, 1.45 | 1.44, 1.49, 1.33 | **0.89** | 29; 38 | |
| `corvane-1k`, nine runs | 0.24 to 0.33 | 0.22 to 0.31 | **0.81** | 6; 6 | |

† It has collectives, whose default algorithms and costs [have changed](../CHANGELOG.md), so the two builds need not send the same packets.

Large runs are faster. Small ones were slower at that commit, and [have been mended since](small-runs.md). [Four hosts cost less too.](listening.md) The main job takes 2.5 to 3 times [the least that this hardware could need](where-time-goes.md).
Timings vary by a tenth or more from hour to hour: in another such comparison, the main job's gain was 1.13.

## The Ethernet scenarios

### rings

```toml
# One gradient ring of step-131k: 1,024 NICs on 16 leaves in two pods, with messages of 6 MiB. Run it with --until 1500us.
seed = 1
[topology]
kind = "clos"
children = [64, 8, 2]
parents = [1, 64, 8]
[links]
bandwidth = "400Gbps"
latency = { endpoint = "50ns", local = "250ns", global = "500ns" }
[router]
kind = "ethernet"
delay = "500ns"
ecn = true
trimming = true
[routing]
kind = "ecmp"
[transport]
kind = "uet"
load_balancing = "reps"
[[traffic]]
kind = "allreduce"
algorithm = "ring"
size = "6GiB"
```

### bursts

```toml
# A pipeline burst of step-131k: each of 2,048 NICs sends 32 MiB to the other pod, over five switches. Run it with --until 200us.
seed = 1
[topology]
kind = "clos"
children = [64, 16, 2]
parents = [1, 64, 16]
[links]
bandwidth = "400Gbps"
latency = { endpoint = "50ns", local = "250ns", global = "500ns" }
[router]
kind = "ethernet"
delay = "500ns"
ecn = true
trimming = true
[routing]
kind = "ecmp"
[transport]
kind = "uet"
load_balancing = "reps"
[[traffic]]
kind = "shift"
by = 1024
size = "32MiB"
messages = 1
arrivals = "together"
```

### experts

```toml
# A mixture of experts' all-to-all: groups of 256 NICs, each with 32 KiB for every other. Run it with --until 400us.
seed = 1
[topology]
kind = "clos"
children = [64, 8, 2]
parents = [1, 64, 8]
[links]
bandwidth = "400Gbps"
latency = { endpoint = "50ns", local = "250ns", global = "500ns" }
[router]
kind = "ethernet"
delay = "500ns"
ecn = true
trimming = true
[routing]
kind = "ecmp"
[transport]
kind = "uet"
load_balancing = "reps"
[[traffic]]
kind = "alltoall"
group_size = 256
size = "32KiB"
iterations = 100
```

### short

```toml
# The same with messages of one short packet. Run it with --until 100us.
seed = 1
[topology]
kind = "clos"
children = [64, 8, 2]
parents = [1, 64, 8]
[links]
bandwidth = "400Gbps"
latency = { endpoint = "50ns", local = "250ns", global = "500ns" }
[router]
kind = "ethernet"
delay = "500ns"
ecn = true
trimming = true
[routing]
kind = "ecmp"
[transport]
kind = "uet"
load_balancing = "reps"
[[traffic]]
kind = "alltoall"
group_size = 256
size = "2KiB"
iterations = 100
```

### inference

```toml
# DeepSeek-V3 decodes, with one request for each rank, as in scripts/compare-jobs. Run it with --until 1500us.
seed = 1
[topology]
kind = "clos"
children = [16, 16]
parents = [1, 16]
[servers]
endpoints = 8
rails = true
scale_up = { bandwidth = "3600Gbps", latency = "700ns" }
[links]
bandwidth = "400Gbps"
latency = { endpoint = "50ns", local = "250ns", global = "500ns" }
[router]
kind = "ethernet"
delay = "500ns"
ecn = true
trimming = true
[routing]
kind = "ecmp"
[transport]
kind = "uet"
load_balancing = "reps"
[host]
flops = inf
[[traffic]]
kind = "inference"
preset = "deepseek-v3"
expert_skew = 1
requests = 256
rate = 1e12
prompt = 1
output = 99
```

### rpc

```toml
# RoCE with PFC: short calls to popular servers, beside bulk transfers and a flood. Run it with --until 10ms.
seed = 1
[topology]
kind = "clos"
children = [32, 8, 4]
parents = [1, 4, 4]
[links]
bandwidth = { endpoint = "100Gbps", local = "400Gbps", global = "400Gbps" }
latency = { endpoint = "50ns", local = "300ns", global = "1us" }
[router]
kind = "ethernet"
delay = "500ns"
[routing]
kind = "ecmp"
[transport]
kind = "roce"
[[traffic]]
kind = "rpc"
class = 1
endpoints = { first = 0, count = 768 }
servers = { first = 768, count = 256 }
exponent = 0.5
requests = 1000
request_size = "200B"
response_size = "3KiB"
service_time = "1us"
think_time = "20us"
[[traffic]]
kind = "uniform"
size = "256KiB"
load = 0.03
duration = "20ms"
[[traffic]]
kind = "incast"
endpoints = { first = 1, stride = 8 }
to = [500, 900]
size = "256KiB"
load = 0.012
duration = "20ms"
```

### thin

```toml
topology = { kind = "clos", children = [4, 4], parents = [1, 4] }
links = { bandwidth = "25Gbps", latency = { endpoint = "100ns", global = "200ns" } }
router = { delay = "300ns", kind = "ethernet" }
transport.kind = "uet"
traffic = [{ kind = "shift", size = "160MB", arrivals = "together", messages = 1, by = 6 }]
output.sample_every="1ms"
```
