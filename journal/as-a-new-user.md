# 0.3.0 as a new user and an old one meet it

The tests use small, trimmed fixtures of old releases, and a program that was built in the checkout. Users have whole folders, and install from an address. So before the release both were checked independently, on ab4a935e unless a section says otherwise.

## What earlier releases wrote

Each release was built from its commit, and given every command of its own guides and examples. Commands that need other machines or Slurm were left out. Eight more added kept checkpoints, `--until`, and a run and a sweep that were interrupted.
Then 0.3.0 was given the same commands twice: in an empty folder with the old examples, and in the folders that the old release had left. Every file was hashed before and after.

| release | commands | that end with the same status in an empty folder | folders that `report` draws |
| --- | --- | --- | --- |
| 75b50a6a (0.1.0) | 70 | 70 | 51 of 51 |
| 0d4f9f07 (0.2.0) | 103 | 103 | 77 of 77 |
| 763513f2 (0.2.3) | 103 | 103 | 77 of 77 |

- Finished runs, sweeps and searches are shown by their own command, and `diff` and `trace` read them. So do Python's calls, and every table opens as a frame.
- `verify`, `explain`, `--sequential`, and going on with unfinished work are refused with status 2 and a remedy. `--from` an old run starts from zero.
- No stored file changed, and no checkpoint. `report` replaces 0.2.3's page, and keeps that of the two older releases under another name.
- `check` accepts all 55 different scenarios that the three releases ship for the program.
- Each release's `slim-fly` and `queue-lock` pass `cargo check` against today's crates, unchanged. They were not run.

## Installing

`pip install git+file://…` and a wheel from `pip wheel .` each went into a fresh environment. Outside the checkout, both followed the README, [Getting started](../docs/getting-started.md), the small search of [Screening](../docs/screening.md) and [the Python guide](../docs/python.md).
All 13 commands printed what the pages show. The notebook ran too. The installed program verifies a run that `cargo build`'s made, so the two count as one build.

`cargo install --git` works too, and its program printed the same for the 13 commands. It does not read the project's `.cargo/config.toml`, so its TLS library keeps [the 50 ms at each host's start](machines-that-pay.md). That was seen from what it compiled again, and was not timed.

The search of 1,092 designs was run in full, on four crowded cores: 7 minutes, 616 core-seconds, and the guide's figures. Its finalists, forecast at 15,000 core-seconds, were not run. Nor were those of the guide's Python search, which was cut to 13 designs.

## Files as people save them

This was on 403ada30, whose readers of tables, traces and topologies are the release's. Twenty small files covered scenarios, designs, hosts, lists of messages, GOAL, connection matrices, ns-3's flows and topologies, SimAI, edge lists, DOT, GraphML, `anynet`, htsim's trees, `ibnetdiscover`, sizes and endpoints. Chakra's binary files were left out.

They were saved again in 495 ways, with other line ends, separators, titles and damaged cells, and runs were compared by their digests. 350 gave the expected result. Of the rest, 9 had been changed on purpose and gave another, and 136 were refused. None was misread, and none crashed.

Of 40 inputs that were huge or of the wrong kind, 37 were refused within half a second, and a gzipped file of over 1 GiB in 3.5 s. A `--refine` of more designs than there are is accepted. So is a GOAL `calc` of 4,000 s, rightly: the manual had given a trace the hour that is a scenario's limit.

Designs and jobs were named with HTML, formulas, `../` and `__proto__`. They stayed text in the page, the CSV file and the folders' names. A control character in a design's name does reach the terminal as it is.

## What was found

| what happened | cause | now |
| --- | --- | --- |
| `warpsim trace` destroyed a user's `trace.json`, which is also what Chakra calls its file of groups. With `--out` it could destroy `result.json`. | It alone made its file with a plain `File::create`. | It replaces only a file whose first line is its own. Receipts would not do, since the file is outside any run's folder. |
| `--by` and `[[expect]]` refused a collective's bus bandwidth. | Both are checked against a result in which nothing has run, and whose `collectives` is empty. | A path into an empty list is judged after the run. The price is that a slip in such a path is found only then. |
| `--where 'bisection_bandwidth >= 400Gbps'` was called malformed. | Only `--by` let a name leave out its unit. | The bound's unit completes the name. |
| `examples --out 'a b'` suggested a command that could not be pasted. | | The path is quoted. |
| The first call in the Python guide warned `not_steady`. | It raised the load, and measured the drain too. | It measures a steady state. |

The commands of the first four were seen to fail on 403ada30. Their tests are `a_trace_has_the_chosen_ranks_tasks_and_none_overlap_on_a_track`, `a_collective_s_bus_bandwidth_can_be_ranked_by_and_expected`, `a_condition_takes_units_and_an_unknown_figure_meets_none` and `the_program_writes_every_example_and_keeps_one_that_was_edited`.

Two small things were left. A key that is varied by an entry's name, and given to `--refine-set` by its position, is not refused at the start. And Python's `dry_run` gives the varied values as text, where the sweep's table has numbers.
