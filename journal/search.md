# Searching among designs

## The problem

An independent review tried 108 fabrics for a mixture of experts. One invalid combination cancelled the sweep, designs that fit no GPU won, each design needed a cost table of its own, and the report
opened with a legend of 108 entries and no answer. The aim was 1,000 designs for the DeepSeek-V3 step on 4,608 GPUs in ten minutes on 32 cores, with the best confirmed as packets.

## Decisions

| question | chosen | what else was considered, and why not |
| --- | --- | --- |
| Where is an estimate made? | In a child process with a folder, like any run. | In the sweep's own threads, it would save reading each scenario twice and a process's start: 1,280 tiny estimates took 43 core-seconds, or 34 ms each with their planning. But stopping, shared folders, limits on memory and `--hosts` would each need a second form. With children, hosts needed one more kind of ending. |
| What are the finalists? | Two more plans in the sweep's folder, which the same loop runs. They follow from the estimates, so nothing is stored to go on from. | A sweep of their own in a subfolder. Its table could not show both tiers in one row. |
| What is an error measured against? | A second estimate, with the `--refine-set`. | The first estimate is of 61 layers and the packets of 16, so their ratio would mean nothing. |
| Who is a finalist? | Exactly the best N. Others within 10% are named, the cheapest first. | Running all within 10%, as first proposed. Where computing hides most of the network, that is hundreds of designs. |
| Ties | They go to the cheaper. | Many fabrics that are wide enough have one estimate to the picosecond. |
| Which keys can't be swept? | Any two runs that differ only in keys that estimates ignore are refused. | A test of each `--vary` key misses designs and whole tables. |
| `--refine` under DCQCN | It runs, and only the order among the finalists is reported. | Refusing it. The packets' figures are sound, even if the choice of finalists is not. |
| The cost of estimates in `--dry-run` | Up to 16 are timed. | A formula. On one build, splits of one job took from 2.8 to 13.5 s, and the next build changed them all. |
| A sample of a grid | Steps of the golden ratio. | Equal steps meet the same value of the last axes each time. |
| The front on the page | Worked out there, for any figure and filter. | Only the stored one. The rule is thus written twice, and a test in the browser holds the two together. |

`--skip-invalid` is off by default, since it would hide a slip in one design. It counts by the key at fault, so that a slip stands out as a reason of its own.

## What planning costs

Every combination is built before any runs, and that was done on one core: 124 ms for each design of the step, in a build with checks on.

| change | gain by itself |
| --- | --- |
| A thread for each core, each with a heap of its own | 1,404 designs took 62 s on three cores, for 175 core-seconds. |
| A multi-ring's seats are worked out once for each group, and not for each collective. They were 70% of the profile, and served only to find who contends in a server. | From 124 to about 62 ms. Every run and estimate gains the same as it starts. |

The first design is read alone, and its memory says how many threads fit, since a scenario may compile a large trace. The threads are plain ones: a model's build may itself use a pool that steals work, which would nest one build in another.

## A thousand designs

The search in [the guide](../docs/screening.md#a-thousand-designs) has 1,404 combinations, of which 1,092 fit. It ran on three cores of a machine whose load was over 200.

| build | core-seconds |
| --- | --- |
| release, with the first flow tier, in which each rank acts for itself | about 7,500, from a sample of four. The whole was stopped after 25 estimates. |
| with checks on, once one rank acts for its team | 779, for all of it |
| release, likewise | 613, in 273 s and 119 MB |

On 32 quiet cores, `f85f5ca1` took 34 s and 768 core-seconds, where the aim was ten minutes. The page has 2.8 MB. Chromium drew it in 4 to 7 s on those cores, and a filter took 0.2 to 0.3 s.
With the guide's budget, its three finalists took 12.2 minutes and 17,000 core-seconds as packets, for a forecast of 14,000 and an aim of an hour. Their errors were −3.0%, −2.7% and 0.0%, and the first two, which had equal estimates, changed places. In the guide's small search the finalists' errors were −9%, −1% and −18%.

## `saturate`

It had become 1.5 to 1.8 times slower than in 763513f2. The suspect was `crossing()`, which finds a hundred paths at each call. That was a wrong guess: it is not among the first 25 lines of the profile.
The cause is the four runs with other seeds, which [make its bounds sound](one-test-of-overload.md), and which ran one after another. Now they, the confirming run and the light loads run side by side.

| `examples/fifo-switch.toml`, on three busy cores, twice in turn | wall, s | core-seconds |
| --- | --- | --- |
| 763513f2 | 7.9, 9.2 | 11.4, 12.1 |
| before | 14.3, 17.9 | 18.7, 20.2 |
| side by side | 11.0, 12.8 | 17.7, 17.2 |

So it is still 1.4 times slower on three cores, and the processor time of the checks remains. With eight cores or more they all fit at once, which was not timed. A quarter of the time is in the kernel, since each probe is up to five processes.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Which runs are made

It is an error to vary a key that applies in none of the runs, because all the results would be equal. Under `--fidelity flow`, two runs may not differ only in keys that estimates ignore.
It is also an error if `--skip-invalid` and `--where` leave no run. A figure that is not known meets no condition. A row whose job does not fit a GPU's memory has `out_of_memory` in its `warnings`.
`different_algorithms` is not given if the sweep varies `algorithm`. With `--seeds`, a design is ranked by the mean of its runs. `--by` takes a column's name, and may leave out its unit.

A run is recognised by its complete scenario and the build of the program, and not by the flags. SIGTERM and SIGUSR1 stop a sweep as Ctrl-C does, and a second Ctrl-C stops everything at once.

`--dry-run` finds the cost of estimates by timing up to 16 of them, for 12 s at most.

### Sharing a machine

A run gets up to one worker for every 256 logical processes, and keeps its workers until it ends. It is expected to need twice the memory that `warpsim check` prints, plus 32 MiB for each process.
A [tiny run](../docs/performance.md#tiny-runs) starts no workers, unless `--workers-per-run` is given.

### Files and lines

| file | what it holds |
| --- | --- |
| `summary.csv` | A row for each point, whatever its seed. It has the other varied keys, `model_version`, `seeds`, how many of them are `done`, the codes of all their `warnings`, and the mean of each number over those that measured it. With two runs or more, `NAME.ci95` is half the width of that mean's 95% interval. |
| `ranking.json` | If the designs are ranked: the `figure`, the `designs` from the best on, the `refinement` with its `finalists` and `order_changed`, any reason for `no_winner`, and the `findings` in words. |
| `sweep.json` | The `command`, which is `sweep` or `saturate` (they can't share a folder), the `release` of warpsim, the name of the `scenario`, the `varied` keys, the number of `seeds`, and the `runs`, each with its `folder` and its `values`. A search adds its `fidelity`, `by`, `finalists`, `refine_set`, and what it has `skipped`. |
| `runs/0.4_ugal-5c1f09e2b7aa/` | An ordinary run's folder, with its standard error in `log.txt`. The name ends in a hash of the whole scenario and the build. |

A design is on the Pareto front if no other is as good and as cheap, and better in one of the two. A finalist's `refined.estimate` and `refined.packets` are both with the `--refine-set`, and its packets are in `runs/`.

On several machines, the JSON line `run_started` has the `host`, counting from 0 through the hosts file and then those that join. `run_challenged` names a second host for a run, `progress` counts the `machines`, and `listening` has the `address`.
