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
