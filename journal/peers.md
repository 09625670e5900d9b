# Timing the peers

The manual said that warpsim is "many times as fast" as other simulators. Their figures were from other machines, mostly of one run, and no script repeated them.
So Days and uet-htsim were timed in turn with warpsim, on one machine within twenty minutes. The aim was twice the speed of the best peer. **It is met on seven workloads, and missed on `incast-roce` with one core, at 1.2.** That [was then mended](#the-cause-of-the-miss).

## What ran

| | commit | built |
| --- | --- | --- |
| warpsim | `ab4a935e` | the release profile |
| Days 2.0.0, of iQua/days | `fdf9f73b` | its release profile, with Rust 1.95. Its own CI uses 1.101. |
| `htsim_uec`, of ultraethernet/uet-htsim | `65ea315` | its own flags, which are `-O3` with assertions, with GCC 12.2 |

Neither peer was changed. [`scripts/compare-speed`](../scripts/compare-speed) writes their inputs, and `--turns 0 --keep DIR` leaves them there to be read. Ours are in [`scenarios/peers`](../scenarios/peers).

```sh
taskset -c 20 scripts/compare-speed --days PATH --threads 1 perm-uet spray-uet perm-roce alltoall-roce ring-roce udp-8k
taskset -c 21 scripts/compare-speed --days PATH --threads 0,1 incast-roce ring16-roce
taskset -c 23 scripts/compare-speed --htsim PATH
taskset -c 0-7 scripts/compare-speed --days PATH --threads 8 perm-uet spray-uet perm-roce alltoall-roce ring-roce udp-8k
taskset -c 0-7 scripts/compare-speed --days PATH --threads 0 incast-roce ring16-roce
taskset -c 0-7 scripts/compare-speed --days PATH --threads 8 --scale 4 udp-8k
```

Those commands were split by workload, and the ones for one core ran side by side. The script runs these, and reverses the order in every other turn:

```sh
warpsim run scenarios/peers/perm-uet.toml --out ours
days days.toml --quiet --digest parallel --engine multicore --workers 8    # or --engine serial
htsim_uec -tm flows.cm -end 1000000 -mtu 4000 -sack_threshold 1 -load_balancing_algo oblivious -paths 256 -q 44 -ecn 9 35
```

Seconds run from launch to exit, except that Days is charged only what it reports for compiling and running. Core-seconds are of all processes, so Days' include its fingerprint, which is about 4% at most.

## How far to trust it

The machine had 32 cores of an AMD EPYC (family 26), and other work kept its load average between 300 and 700. The runs on one core shared that core, so only their core-seconds count.
The runs on eight had a high priority, but still shared caches and memory, and lost some time to other processes.

**That probably hurt the peers more than warpsim.**

- With its default of an acknowledgement for every 16 KiB, uet-htsim took 67 core-seconds on `perm-uet`, which is 15,000 packets a second. On permutations on another machine it had managed 61,000.
  warpsim took 1.1 to 1.5 core-seconds, where version 29 [took 1.0 to 1.8 s on another, idle machine](timings-of-version-29.md).
- Days' eight threads got 3.3 to 5.5 cores. They meet after every round, so one that is held up stops them all. On one core, `udp-8k` cost it 4.9 µs a packet.
  The time that its authors publish for the long form of that workload, on 24 cores with two threads each, comes to 2.2 µs of a core.
- For that reason 32 cores were not tried.

The timings should be repeated on an idle machine.

## Every run

| workload | one core: warpsim, core-seconds | Days | eight cores: warpsim, s | Days | their median core-seconds |
| --- | --- | --- | --- | --- | --- |
| `perm-uet` | 1.31, 1.10, 1.51 | 31.53, 28.98, 28.78 | 0.95, 0.44, 0.73 | 5.73, 5.25, 5.77 | 2.2; 27.1 |
| `spray-uet` | 0.60, 0.60, 0.48 | 13.32, 15.45, 11.73 | 0.42, 0.53, 0.43 | 3.55, 3.52, 2.98 | 1.1; 14.3 |
| `perm-roce` | 1.56, 1.67, 1.44 | 29.54, 31.25, 25.53 | 0.77, 0.73, 0.71 | 6.53, 5.97, 6.15 | 3.0; 25.9 |
| `alltoall-roce` | 2.00, 2.46, 2.64 | 29.78, 29.98, 27.08 | 1.44, 1.24, 1.09 | 9.43, 8.63, 9.10 | 5.3; 35.3 |
| `ring-roce` | 0.94, 1.38, 0.88 | 34.21, 25.41, 29.16 | 1.18, 0.51, 0.76 | 11.42, 10.46, 8.80 | 2.4; 35.0 |
| `ring16-roce` | 3.21, 2.60, 3.13 | 9.15, 9.23, 10.45 † | 1.32, 1.59, 1.53 | 8.38, 8.77, 7.02 † | 8.3; 8.3 |
| … with Days' multicore engine | the same runs | 9.66, 9.63, 8.93 | 1.42, 1.03, 1.25 | 16.53, 13.64 | 1.3; 49 |
| `incast-roce` | 3.65, 3.19, 4.26 | 5.46, 5.18, 5.79 † | 1.94, 2.13, 1.45 | 5.32, 5.44, 4.92 † | 2.0; 5.3 |
| … with Days' multicore engine | the same runs | 8.30, 8.43, 10.19 | 1.60 | stopped after 19 s | |
| … on one core at a high priority | 3.41, 3.26, 3.25 | 4.34, 3.85, 3.96 † | | | |
| `udp-8k` | 5.52, 7.04, 6.17 | 20.24, 22.93, 18.30 | 1.52, 1.23, 1.34 | 3.52, 3.46, 3.52 | 6.6; 19.2 |
| … four times as long | | | 5.70, 5.54 | 15.43, 17.56, 18.32 | 30; 88 |

† Days' serial engine. Elsewhere its multicore engine was the quicker even with one thread. Over the beginning of each workload, in the table's order, that took 1.9, 1.2, 1.9, 2.2, 4.4 and 2.9 core-seconds, and the serial one 2.4, 1.8, 2.9, 2.2, 4.7 and 10.3.

| workload | warpsim, core-seconds | uet-htsim |
| --- | --- | --- |
| `perm-uet` | 1.43, 1.10, 1.06 | 93.05, 92.36, 68.45 |
| `spray-uet` | 0.54, 0.91, 0.90 | 34.93, 37.97, 31.92 |

The manual gives the worse of the two sets for `incast-roce` on one core. Runs at a high priority were limited to 40 s at a time, which is why three rows lack a run.
A first trial, with 18 runs side by side, was cut short in that way and is not counted. In it warpsim took up to 5.0 core-seconds on `incast-roce`, where Days took 7.4, and up to 9.0 on `udp-8k`.

## Was it the same work?

Each simulator delivered the same number of data packets, and dropped none. Under both transports every packet is acknowledged, since Days' selective recovery can't do otherwise.

| workload | packets | ends in warpsim, µs | in Days | in uet-htsim | what differs |
| --- | --- | --- | --- | --- | --- |
| `perm-uet` | 1,024,000 | 384 | 423 | 391 | Each draws its own permutation. warpsim sent 1,595 packets again, Days 1,439 and uet-htsim 1,738. |
| `spray-uet` | 1,024,000 | 174 | 176 | 167 | uet-htsim's switches take their ports in turn, and Days' senders draw a path. |
| `perm-roce` | 1,024,000 | 2,401 | 2,420 | | Each draws its own permutation. |
| `alltoall-roce` | 1,040,384 | 3,382 | 3,016 | | The hashes differ, and so the collisions. |
| `ring-roce` | 2,080,768 | 1,341 | 4,116 | | In Days a step waits for its acknowledgement, and is a new flow with a new path. So it has three times the rounds. |
| `ring16-roce` | 1,920,000 | 39,067 | 39,298 | | The same, but steps are long. |
| `incast-roce` | 640,000 | 207,838 | 210,718 | | |
| `udp-8k` | 4,096,000 | 461 | 405 | | warpsim has Poisson gaps and credits. Days has even gaps, and deep queues with no flow control. Four times as long, they end at 1,789 and 1,768. |

warpsim's time is that of the last delivery, and uet-htsim's that of the last acknowledgement. Days prints none, so its time is the end of its last round.
Under RoCE, Days marks packets as they arrive and counts PFC's bytes at each output, while warpsim marks them as they leave and counts at each input. Days had no retransmission timers there, which can only help it.
uet-htsim ran no RoCE workload, since its DCQCN shares one alpha among all flows.

## The miss

`incast-roce` lasts 208,000 lookaheads, with 38 events in each. On one worker its profile is flat, and about 40% of it is what the engine spends on each quantum, however few its events:

| | share of the samples |
| --- | --- |
| the calendar: `earliest`, `take_part`, `take_whole` and `extend_narrow` | 15% |
| `run_events` and `run_quantum` | 8.5% |
| `Worker::step`, `Turns::arrange`, `claim` and `report` | 12% |
| the engine's `advance` | 8% |
| the switch: `advance_in_order` and `depart_through` | 13% |

One worker is not the cheapest way to run it. On one core, `--workers 1` took 3.1 core-seconds, `--sequential` 2.3 and `--workers 2` 1.2, once each. But with a fifth of the traffic, one worker took 0.7 and two took 1.3.
The cause was not found, and nothing was changed.

## What was not timed

SST 16.1.0 with Merlin did not finish building in the time that there was. Commit `6d52d541` has inputs for it, a fat tree and a dragonfly with credits, which were never run.
They avoid Merlin's uniform traffic, whose every draw walks through half of the endpoints on average. So no peer was timed on the main job's kind of network.

These are the figures that the manual gave before. They are of other machines, mostly of one run, and a ratio may be out by a factor of two or more.

| work | the other simulator | warpsim |
| --- | --- | --- |
| The main job's dragonfly of 235,520 endpoints, in core-seconds | SST Merlin, at its best settings and without acknowledgements: 3,400 on 8 cores, in 30 GB | 185 on 32 cores |
| Ethernet permutations, in packets for each core-second | uet-htsim: 61,000. ns-3: 27,000. | 940,000 under Ultra Ethernet, and 830,000 under RoCE |
| The PHOLD benchmark with local events, on 32 cores, in events a second | ROSS: 11.7 million. ROOT-Sim: 19.9 million. | 230 million |
| PHOLD with remote events, likewise | ROSS: 4.6 million. ROOT-Sim: 11.1 million. | 74 million |

## Accuracy, once more

With the model's version 35, `scripts/compare-ethernet` has all 134 figures within tolerance, and `scripts/compare-booksim` gave every figure of the manual's two tables. `scripts/compare-transports` was not run again.

## The cause of the miss

0.2.3 ran `incast-roce` on one worker in 1.0 core-seconds, so this was a loss of this round, and one that every sweep could meet.
A lone worker now cuts blocks so that a quantum's events fit the cache. But it took a round's events for a quantum's, and a long window has those of hundreds. So it cut the one busy block, which ended the long windows, and then merged it again, 77 times over.

It now leaves its blocks alone while rounds skip. With `--workers 1`, in two runs each on a busy machine:

| | core-seconds before | after | rounds before | after |
| --- | --- | --- | --- | --- |
| `incast-roce` | 4.5, 3.1 | 1.0, 1.4 | 178,538 | 12,588 |
| `ring16-roce` | 3.2, 2.1 | 1.2, 0.9 | 35,711 | 375 |
| the slice of inference | 4.1, 3.5 | 4.7, 3.8 | 984 | 605 |

Eleven other Ethernet workloads kept their rounds. Dividing a round's events by the lookaheads that it covers would be one rule for any number of workers. It was not tried, since a round that skips a gap before a burst would then hide that burst.

## Again, on a quieter machine

All pairs were repeated with `77fff2ec`, which has that mend. The test suite's fault tests ran beside them, on about ten cores. **The ratios hardly moved, so the load was not what slowed the peers.** warpsim is now at least three times as fast as Days on every workload.
The manual has these runs. "Days on 0" is its serial engine.

| workload | cores | simulator | every run, s |
| --- | --- | --- | --- |
| `perm-uet` | 1 | warpsim | 1.26, 0.99, 0.98 |
| `perm-uet` | 1 | Days on 1 | 28.14, 25.05, 24.69 |
| `spray-uet` | 1 | warpsim | 0.70, 0.64, 0.62 |
| `spray-uet` | 1 | Days on 1 | 11.38, 15.77, 13.84 |
| `udp-8k` | 1 | warpsim | 7.45, 6.95, 6.53 |
| `udp-8k` | 1 | Days on 1 | 26.49, 18.75, 21.85 |
| `perm-roce` | 1 | warpsim | 1.36, 1.42, 1.44 |
| `perm-roce` | 1 | Days on 1 | 22.51, 24.90, 23.59 |
| `alltoall-roce` | 1 | warpsim | 1.70, 2.08, 2.18 |
| `alltoall-roce` | 1 | Days on 1 | 31.75, 35.90, 30.09 |
| `ring-roce` | 1 | warpsim | 1.57, 0.89, 1.03 |
| `ring-roce` | 1 | Days on 1 | 29.46, 25.29, 31.97 |
| `incast-roce` | 1 | warpsim | 1.62, 1.23, 1.23 |
| `incast-roce` | 1 | Days on 0 | 5.26, 5.17, 4.52 |
| `incast-roce` | 1 | Days on 1 | 8.70, 8.05, 10.66 |
| `ring16-roce` | 1 | warpsim | 1.58, 0.93, 1.00 |
| `ring16-roce` | 1 | Days on 0 | 8.88, 7.10, 7.32 |
| `ring16-roce` | 1 | Days on 1 | 6.84, 7.85, 6.33 |
| `perm-uet` | 1, beside uet-htsim | warpsim | 1.48, 1.45, 1.38 |
| `perm-uet` | 1, beside uet-htsim | uet-htsim | 87.12, 71.71, 103.81 |
| `spray-uet` | 1, beside uet-htsim | warpsim | 0.61, 1.18, 1.18 |
| `spray-uet` | 1, beside uet-htsim | uet-htsim | 37.34, 40.17, 34.52 |
| `perm-uet` | 8 | warpsim | 0.53, 0.43, 0.45 |
| `perm-uet` | 8 | Days on 8 | 5.49, 5.44, 4.46 |
| `spray-uet` | 8 | warpsim | 0.23, 0.20, 0.23 |
| `spray-uet` | 8 | Days on 8 | 1.70, 1.72, 1.69 |
| `perm-roce` | 8 | warpsim | 0.36, 0.42, 0.48 |
| `perm-roce` | 8 | Days on 8 | 3.69, 4.41, 4.16 |
| `alltoall-roce` | 8 | warpsim | 0.76, 0.55, 0.70 |
| `alltoall-roce` | 8 | Days on 8 | 6.17, 5.20, 5.01 |
| `ring-roce` | 8 | warpsim | 0.44, 0.33, 0.34 |
| `ring-roce` | 8 | Days on 8 | 8.09, 8.29, 4.99 |
| `udp-8k` | 8 | warpsim | 1.07, 1.19, 1.16 |
| `udp-8k` | 8 | Days on 8 | 3.96, 4.57, 4.70 |
| `incast-roce` | 8 | warpsim | 1.93, 1.97, 1.73 |
| `incast-roce` | 8 | Days on 0 | 5.83, 5.77, 7.61 |
| `ring16-roce` | 8 | warpsim | 0.76, 0.59, 0.58 |
| `ring16-roce` | 8 | Days on 0 | 10.58, 6.64, 7.02 |
