# The first version that does the whole job

Commit `09e5b04` was the first to run the main job on a cluster, and later versions are measured against it. Each figure is from one run, with default
flags, timed from the leader's launch to the published result. The VMs' traffic goes through tunnels that use their cores, and
their processors differ by up to 2×.

| `corvane.toml`, 2,208,167,331 events | wall | processor time | largest worker |
| --- | --- | --- | --- |
| 8 eight-core VMs, 64 workers (at `fc81d51`, just before) | 20.5 s | 660 s | 49 MiB |
| 100 eight-core VMs, 800 workers | 13.0 s | 1,360 s | 18 MiB |
| the same, with a power cut on one VM at 8.5 s and the leader's VM destroyed at 9 s | 18.1 s | | 18 MiB |

All three gave the digest `d658077d20d1b3e7357805ad3f08f764`.

**Traffic.** On 100 VMs the median host sent 317 MB in 13,476 messages, relayed ones and checkpoint copies included; the busiest
sent 321 MB and 18,989. That is 18 messages for each of the 743 rounds, as the grid predicts. On 8 VMs, where nothing is relayed,
all hosts together sent half as much: 14.8 GB against 29.7 GB.

**Where the 13 s went,** from the progress lines:

| | |
| --- | --- |
| 1.8 s | waiting for the last host, whose launch came 2.1 s after the first |
| 8.1 s | the uniform traffic, to 210 µs: 420 rounds, at 11 ms each when nothing stalled; two stalls took about 2.5 s |
| 2.0 s | the thin tail, to 390 µs |
| 1.1 s | the last 120 µs, gathering the ledgers, and writing the tables |

The cores were busy for an eighth of the time, so rounds and bytes are the limit, as expected. 6.2% of events were rolled back.

**Recovery.** The first commit came at 5.8 s, at 116.5 µs. Workers were running again 0.5 s after the power cut and 1.5 s after the
leader's destruction began, both times from that commit and not from zero. Of the 5 s lost, 2.3 s was work done again.

**Checked against a full sequential run** of this commit, which took 2,422 s on an overloaded machine: `result.json` from both runs on 100 VMs is byte-identical
to it. UGAL changed soon after, so `scenarios/corvane.result.json` is from a second sequential run, at `d84114f`: 2,209,045,682 events, 2,196 s, 1.2 GiB. At
`f7cdbf5`, `--hosts 100 --workers 800` on one 32-core machine gave that result in 49.6 s, and the sequential result of `corvane-19k.toml` in 12.1 s.
