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
