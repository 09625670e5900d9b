# The model's version 28

These changes were merged as one version. [The changelog](../CHANGELOG.md) has the upgrade steps.

| change | what moves |
| --- | --- |
| [Algorithms are chosen by an estimate of time](choosing-algorithms.md) | Small and middling collectives that name no `algorithm`. So do the benchmarks that have them, whose times can't be compared with 0.1.0's. |
| [Ethernet's switches hash their random numbers, and sweep their ports](ethernet-sweeps.md) | Every Ethernet run, about as with another seed. Busy ones have up to a third fewer events. |
| [Ethernet's notices take the idle path's latency, and a timeout covers the round trip](flat-nic.md) | Ethernet's digests, and `uet` on long links. |
| [Acknowledgements carry their sequence number](overlapping-events.md) | The digests of `reliable` runs. |
| [Signing off](sign-off.md) and [jobs](applications.md) | Results gain `deadlock_free` and `packets.reordered`, and a training job's gains two keys. |

## The kept results

All four were run again with `--sequential`, side by side on a busy machine, in 17 to 24 minutes. Each has a new digest and the two new keys. No other figure moved.

## Timings

[The main table](timings-of-version-29.md#the-figures-of-version-28) is of `8f7fd42c`, where the main job took 7.4, 6.4 and 6.4 s against 11.6, 8.2 and 7.9. Each run of it and of the three benchmarks gave the kept result.
In the same turns, three of the peers' scenarios ran on one worker:

| | every run, s | 0.1.0's, s | times as fast |
| --- | --- | --- | --- |
| `margay-256` | 1.27, 1.28, 1.29 | 3.12, 2.86, 2.89 | 2.26 |
| `perm-roce` | 1.20, 1.18, 1.16 | 1.97, 1.80, 1.78 | 1.52 |
| `perm-uet` | 1.29, 1.27, 1.30 | 2.69, 2.36, 2.35 | 1.83 |

Just before, `b5421251` ran on a machine that lost more time to its neighbours. It lacks [the steadier choice of solo rounds](long-windows.md).

| | every run, s | 0.1.0's, s | times as fast |
| --- | --- | --- | --- |
| the main job | 7.0, 7.0, 6.9 | 10.9, 11.0, 9.6 | 1.56 |
| `step-256`, to 2 s | 3.7, 3.7, 3.5 | 7.1, 8.8, 6.6 | 1.93 |
| `step-16k`, to 300 ms | 3.0, 3.2, 2.9 | 7.5, 6.5, 6.5 | 2.16 |
| `ai-131k` | 7.8, 7.9, 8.0 | 11.9, 11.7, 9.9 | 1.48 |
| `hot-groups` | 2.66, 2.41, 2.82 | 3.25, 3.34, 2.64 | 1.22 |
| `thin-rounds` | 6.4, 3.2, 3.4 | 5.0, 5.2, 2.9 | 1.47 |
| `phold-local` | 1.43, 1.20, 1.20 | 1.26, 1.84, 1.18 | 1.04 |
| `phold-remote` | 1.54, 1.26, 1.29 | 1.51, 1.48, 1.16 | 1.15 |
| `on-chip-mesh` | 13.7, 11.0, 9.8 | 8.8, 10.3, 8.4 | 0.79 |
| `rpc-chains` | 0.59, 0.60, 0.57 | 0.39, 0.41, 0.40 | 0.68 |
| `shared-cluster` | 2.09, 2.31, 1.79 | 1.95, 1.68, 1.75 | 0.84 |

There the main job took 1.60 GiB against 1.66, and 13.9, 13.4 and 13.4 s with `--hosts 4`, which is 1.9 times one host's time. The workers of `step-256` were idle for most of its first 2 s.

So the main job's gain is 1.3 on a quiet machine and 1.6 on a noisy one: 0.1.0 suffers more from its neighbours. Version 27 measured 1.33 on a machine in between, and the two versions were not run in turn.
Why `rpc-chains` and `on-chip-mesh` lose has not been found.

`step-16k` ran whole once, on 32 otherwise idle cores and with no kills: 233 billion events in 1,067 s, with the digest `91a05dd880bc602ba89f80c673273d0b`. The aim is 720 s. That result was not verified by windows.
