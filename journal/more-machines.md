# Half the bytes, overlapping rounds and spares, and why clusters got no faster

**The problem.** The main job took 10.6 s on 16 eight-core VMs and 13.7 s on 100. The aim was to halve the time of `47b31c8`, the baseline here, at every size.
**It was missed at every size**: see [the figures](#the-figures). This entry says what was built, and where the time goes.

**The wrong guess** was that bytes and messages bound a round. On most of these sets of VMs the network was quicker than on earlier ones, and a round waited for the slowest processor.

## A timeline

`WARPSIM_TIMELINE` records each round. These are single runs at `edf6fc0` on one set of 100 VMs: the median of three, but the quickest on 8 and 16. Each cell has the rounds, their time, and the median round.

| working hosts | before | dense, to 205 µs | thinning, to 250 µs | thin | after | the skeleton |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 0.2 s | 1,221: 12.0 s, 8.3 ms | 99: 0.6 s, 4.5 ms | 336: 1.4 s, 2.1 ms | 0.4 s | 5.5 s |
| 16 | 0.2 s | 416: 6.7 s, 14.7 ms | 91: 0.7 s, 5.9 ms | 259: 1.3 s, 3.1 ms | 0.2 s | 4.6 s |
| 24 of 100 | 0.2 s | 419: 5.9 s, 13.3 ms | 91: 0.9 s, 6.5 ms | 274: 1.6 s, 4.4 ms | 0.2 s | 4.0 s |
| 32 | 0.2 s | 421: 7.3 s, 15.2 ms | 92: 1.0 s, 7.3 ms | 239: 1.7 s, 5.7 ms | 0.4 s | 3.8 s |
| 100, in a square | 0.2 s | 444: 8.9 s, 18.5 ms | 93: 1.3 s, 9.6 ms | 284: 2.3 s, 7.1 ms | 0.2 s | not run |

The *skeleton* was a separate program, not in this repository, that only imitated the main job's dense phase, with 200 core-seconds of arithmetic and 3.2 GB of messages. Our dense phase takes 1.5 times as long on 16 or 24 VMs, and about twice on 8 or 32.

- **Computing is not much cheaper here.** On 16 VMs events take 300 core-seconds and messaging 95. The baseline's take 400 and 34, and its gateways more besides.
- **The slowest host sets the pace.** In a run on 16 VMs, safe events took 5.2 ms of a round on the mean host and 7.1 ms on the slowest, and one round in ten took over 29 ms.
- **A thin round costs about what an empty exchange does**: the skeleton's takes 3.2 ms on those 16 VMs and 4.1 ms on those 32.
- **The tail is a chain of hops between hosts**, so GVT moves about 1 µs in a round however wide the window. From 205 µs on there are 568 rounds with no speculation, about 370 by default,
  307 with `--optimism 4us` and 297 with `20us`. Moving it to one host was not built: the 75 MB of state would take about as long to gather as the thin rounds do.
- **Checkpoints are frequent.** With 800 workers there are about 20, and they double the bytes. With `--checkpoint-every 5s` the run took 8.6 and 8.6 s, against 9.6 and 10.2 s. With 24 working hosts it made no difference.

## Fewer bytes: kept (`c7e13ba`, `65aa322`)

Both ends of a connection remember the last event on each of the model's links. A batch is sorted by link and sent as differences, in up to four widths a column. Credits stay passive across hosts.
The main job's frames on 16 hosts fell from about 5.9 GB, estimated from the baseline's total, to 3.3 GB, or 29 bytes a packet.

The first version looked links up in a hash map, which had left the cache by each next round. A small index that is fetched ahead, and may take two links for one, cut the codec from about 52 to 31 core-seconds (profiles on a shared machine).

## Rounds in flight: removed (`cae4e46`)

A host could begin a round, of a half or a third of the lookahead, before earlier ones are over. The dense phase in seconds, without speculation:

| | one round | two | three |
| --- | --- | --- | --- |
| 16 VMs, three runs each | 5.6, 4.8, 4.9 | 5.6, 4.8, 4.6 | 5.2, 5.1, 4.9 |
| 8 VMs, on two sets | 10.9, 11.4 | | 11.0, 10.7 |

The waiting that it hides is paid back in cache misses, since each block is loaded two or three times in a lookahead. At first it was kept for frames above 24 KiB, in the hope that it would pay on a slower network.
It gained nothing on 100 VMs either, and made four hosts on one machine slower, so "Keep one round between hosts in flight" removed it.

The seeded simulation found one hole at once. A round that began before a cut was planned may report a GVT beyond the cut, from speculation that is then undone. Such a round's GVT had to stop at the cut.

## Spares: kept

Without `--workers`, only as many machines work as `check` estimates to be useful: 24 for the main job. On 100 VMs that took 8.8 s against 13.0 s, and 6.4 s against 9.9 s on another set.
An explicit `--workers` is obeyed, and every host then works. Starting 800 workers and leaving three quarters of them idle would have been the same run under a false name.

## What gained nothing

- Spreading a checkpoint's copies over 0.4 s (`1f39a19`, removed by `edf6fc0`): 8.3 and 6.7 s, against 6.8 and 6.9 s, on quiet VMs where checkpoints cost nothing either way.
- Pinning workers, lowering their priority below the network's threads, and spinning for longer: all within the noise on 16 VMs.

## Left open

- **`corvane-wide` is slower than at the baseline**: 79 s against 52 s on 100 VMs. Its rounds slow down abruptly at 71 µs, when the failed links are noticed, and take 50 to 70 ms even at 230 µs, with little to send.
  Our guess, not confirmed, is the maps of detours: each worker process computes its own, and a block may now run on any of eight. Its 35 checkpoints also make two thirds of its bytes.
  On one machine with 24 workers, a microsecond takes 1.6 times as long from 71 to 78 µs as before it. We tried keeping each map's distances in a byte, so that all 400 maps fit in a worker's cache.
  That gave 1.5, in one run, and was not kept. Each worker still computes each map once, so the next thing to try is one cache for the host, or a search that stops early.
- With 800 workers the window still opens too wide as traffic thins: 30 to 90 million events are rolled back, and single rounds take 100 ms.
- A frame still passes through the gateway's thread and a socket task. Together they used under a third of a core on 16 VMs.

## The figures

These were measured on `edf6fc0`, in turn with the baseline `47b31c8` on the same VMs. Each VM ran `warpsim host scenarios/corvane.toml --out DIR --hosts FILE --index I`.
The VMs' processors differ, and their traffic goes through tunnels that use their cores. Every run of the main job that ended gave the sequential digest.

**On a cluster this version is no faster than the baseline, and with 800 workers it is slower.** Leave `--workers` out: the main job then gives work to 24 machines, and keeps the rest as spares.

| VMs, and workers | median of three, s | baseline | ratio |
| --- | --- | --- | --- |
| 8, with 64 | 21.0 | 19.6 | 1.07 |
| 16, with 128 | 10.2 | 10.0 | 1.02 |
| 32, with 256 | 10.7 | 9.8 | 1.09 |
| 32, by default 192 | 11.2 | 9.8 | 1.13 |
| 100, with 800 | 13.0 | 12.4 | 1.04 |
| 100, by default 192 | **8.8** | 12.4 | 0.70 |
| a quieter 100, with 800; two runs against one | 9.6, 10.2 | 6.8 | 1.5 |
| those, by default 192 | **6.4**, 6.4 | 6.8 | 0.94 |

The sizes below 100 ran side by side on different VMs, so compare along a row only. The aim was a ratio of 0.5.

| | | aim |
| --- | --- | --- |
| `corvane-wide` on 100 VMs | 79 and 83 s; the baseline 52 s | 25 s: missed |
| `corvane-wide` on 16 | 102 s | twice the time on 100: missed |
| `corvane-long` on 27, for a minute | 1.08 times the baseline's progress | 1.5: missed |
| `--hosts 4` against one host, on one VM, to 60 µs | 16.8 s against 10.7 s | 15% more, on 32 cores: missed on 8 |
| one of 100 VMs destroyed | 0.6 and 1.5 s more with 800 workers; 2.9 s by default | 2.5 s: missed by default |
| 24 busy loops on one of 100 | no loss with 800 workers; 28% by default | 20%: missed by default |
| a third of 100 cut off for 20 s | both sides got the sequential digest | met |
| `--optimism unbounded` with 800 workers | stopped after 70 s, with half of the events done and 75% of those run rolled back | five times the default: missed |
| `examples/queue-lock` likewise, with 800 nodes and one turn each | 8.1 s, 7,710 suspensions, 17,522 events rolled back | |

Each figure in that table is from one run, but for `--hosts 4`, which is a median of four.
