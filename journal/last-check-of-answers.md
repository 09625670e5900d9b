# The last check of 0.3.0's answers

Are the release's answers right? This was checked independently, on three candidates in turn: 097cc7d9, ab4a935e and 8349eb88. The comparison with GPUs and the study of experts ran on 403ada30, which has the same model.
There were eight cores and 35 minutes, on a machine whose load was 170 to 770. So some runs met a time limit, and those are listed too.

**No parallel run differed from its sequential one. One figure is wrong:** a training job's memory ignores `expert_skew`. It is a [known issue](../docs/known-issues.md#results-and-verdicts).

## The scripts of defects

All 373 ran, each in namespaces of its own.

| outcome | scripts |
| --- | --- |
| hold as they are | 359 |
| hold once [ported](retired-tests.md#the-scripts-of-defects) | 10 |
| retired, and fail as expected | 3 |
| no verdict | 1 |

Of those that hold, 210 last ran on the first candidate, 110 on the second and 49 on the third. The last are this release's own bugs: lost commits, wrong answers and GPU jobs.

- **`sweep-fails-in-a-folder-that-begins-with-a-dash` gave no verdict in five tries.** Its `saturate` did not end within 30 s, in the last try not even with the eight cores to itself.
  That search makes 46 short runs where 0.2.3 made 27, since it now confirms its bounds with other seeds. In a folder in memory it took 26 s against 15, side by side.
- `saturate-bounds-miss-the-limit-among-stalls` met its limit of 100 s three times. It held in a fourth try, in 99 s for the whole script.
- **Seven both held and did not, on ab4a935e.** Six could not set their case up in one or two runs, five of them at a load of 450 to 770. The sixth, Slurm's, came up once its namespace had an address besides 127.0.0.1, and the load had fallen.
  `hosts-cannot-start-without-hard-links` called its bug present once, when its own limit of 30 s stopped a run under `strace`. It held in the other run.
- The 19 that build a model shared one build of the libraries, with debug assertions on.

## Random scenarios

2,062 scenarios ended: 114 on the first candidate, 1,228 on the second and 720 on the third. Those 720 also ran with `--workers 1`. Three were dropped as too long.

| family | number | what it aims at |
| --- | --- | --- |
| steady leaves | 614 | [Groups](leaf-groups.md) that are then disturbed by faults, incasts, classes and the window's edges. Profiles of 128 of them found the lanes at work in 68. |
| training | 352 | all kinds of parallelism, schedules, skew, overlap, machines, rails, planes and faults |
| collectives | 182 | the algorithms, with odd sizes, groups and placements |
| wide bursts | 186 | [mail in pages](paged-mail.md), on up to 2,048 endpoints |
| short messages | 347 | [seeds and lone packets](short-messages.md) |
| credit routers, and one switch | 381 | counted acknowledgements, and small runs |

Each ran with `--sequential`, and then in parallel in one of several ways, on up to seven workers and three hosts. Results and tables were compared byte for byte.
418 stopped at `--until` and resumed. In 322 a worker was killed at a commit, and in 163 the whole run. 421 what-ifs began at a checkpoint, 257 runs were verified and 271 explained. In 745, other records and probes changed no figure.
Three parallel runs were starved beyond a limit of 150 s. Their seeds matched later, on 8349eb88.

The figures were also checked for sense: packets, messages and bytes add up across the tables, nothing is faster than its wire, and a step's parts add up to its time. The alarms were of five kinds, and a sample of each was explained:

| alarm | cause |
| --- | --- |
| A message beat its `idle_latency_ps`, by up to 28%. | That is for one shortest path, and the message had several, or a waypoint over quicker links. The manual had lost those words, and has them again. |
| The bubble changed with `overlap_cost`. | A collective that waits for a straggler slows the computing beside it, even on a perfect network. |
| A network of 1,000 Tb/s left some communication exposed. | It is not infinitely fast. |
| Senders sent fewer bytes than were delivered. | Switches copied a broadcast. |
| An estimate's computing differed by up to 50 ps. | Rounding. |

One message misleads. If a short run ends before its first kept checkpoint, `verify --windows` says to run it with `--keep-checkpoints`, though it was.

## Real GPUs

`scripts/compare-gpus` ran all 246 rows, and [the figures](../docs/hardware.md#gpus) meet their aims:

| error: median, 90th percentile | aim | found |
| --- | --- | --- |
| collectives | 12%, 40% | 7.5%, 32.4% |
| dense steps | 5%, 13% | 3.3%, 9.8% |
| steps with experts | 10%, 20% | 4.0%, 16.2% |
| DeepSeek-V3's step | 15% | −4.0% |

It took 31 minutes and 4,700 core-seconds, with its limit of 19 minutes lifted. **That it ends within that limit on idle cores was not shown.** The step on 16,384 GPUs alone took about 14 core-minutes.

## Experts, as an architect would

This is a small DeepSeek of four layers on 64 H100s, with 32-way experts, a skew of 0.5, DualPipe and overlap. It has four rails, on Ethernet that is tapered 2:1. Computing takes 15.6 ms in every row.

| ms | step | bubble | exposed |
| --- | --- | --- | --- |
| as above | 42.92 | 15.28 | 12.04 |
| what if a spine is down from 20 to 35 ms | 43.10 | 15.28 | 12.22 |
| what if a NIC's link is down for 2 ms | 43.37 | 15.28 | 12.49 |
| no skew | 28.52 | 0 | 12.92 |
| a skew of 0.0001 | 28.38 | 0.002 | 12.78 |
| no overlap | 49.88 | 15.28 | 19.01 |
| no taper, or no spines at all | 41.45 | 15.28 | 10.57 |
| a taper of 8:1 | 56.29 | 15.28 | 25.41 |
| no rails | 44.47 | 15.28 | 13.59 |
| 800 Gb/s | 38.67 | 15.28 | 7.79 |

The parts add up, and each change moves the part that it should. The first what-if began at 15 ms, and equals a run from zero. The flow estimate of the first row is 42.93 ms. `check`, `diff`, `explain` and `verify` agree with the summary, and the trace ends with the step. The report was written, but not looked at in a browser.

The memory is the exception. It is 1.8 GB with the skew and without, though the busiest rank has over twice the tokens. A mend would have changed results after the model's version was fixed.

The script `sweep-fails-in-a-folder-that-begins-with-a-dash` later held on 77fff2ec, in one run on an idle machine.
