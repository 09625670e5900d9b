# Tables at `--until`, and verifying by windows

**The problem.** A step on 16,384 GPUs is 263 billion events, which is hours on one core, so `verify` was of no use there. And a slice of it left no tables to look at.

## Windows

A digest at a window's end shows that its events were right. It does not show that the state is, and a wrong state may first matter in a window that is not replayed. So each LP's saved bytes and pending events
are hashed too. That works because a checkpoint depends only on its time. The bytes of whole files can't be compared, since they follow the partition.
Rows are not compared: pieces are cut where workers happened to spill them, so that would take sorting all rows since time zero, twice a window.

## Tables

| option | verdict |
| --- | --- |
| A folder of another name | Safe by construction, but every script, and Python's `run.links`, would need two paths. |
| `tables` as a link to such a folder | Making a link never replaces a folder, which is just the rule wanted. But no link among a run's files is followed. |
| A lock | A paused holder would keep the result from being published. |
| **The same names, and drafts as signs** | Chosen. Each writer makes its draft and then looks for the other's. |

Two mistakes were caught by older tests. A failed write while sorting rows was taken for "the rows are on other machines", and so hidden. And a folder that had lost `job.json` was refused
because of its own partial tables.

## A launcher whose hosts have their own disks

At first it got no rows, since they can be gigabytes. Now each host sends the pieces that it holds, one at a time, and the launcher keeps the first copy of each in a file with no name.
Every piece so travels up to three times. Sending it once would need the launcher to ask for what a dead host had owed, after the others may have left. The launcher stops the hosts as soon as it has one copy of all.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Partial results

```sh
warpsim run design.toml --out day1 --until 100us   # day1/partial.json and day1/tables
warpsim report day1                                # any unfinished run, also one that is going on
```

`partial.json` has the form of `result.json`, for the events before its `until_ps`. A result or a diagnostic takes its place. In `network`:

- `outcome` is `partial`, and the measuring window ends at `until_ps` at the latest. `accepted_load` lacks the packets that are still arriving then.
- `messages` has `pending` too: those that are neither delivered nor known to have failed. Latencies leave them out, and so lack the slowest.
- Nothing is `stuck` or `deadlocked`, a trace has no account, and there is no `gave_up`, `not_steady`, `saturated`, `bug_never_struck` or `fault_after_end`.

The file is made from the checkpoint at that time. Under `warpsim run`, the hosts read the checkpoint's files, and the launcher writes it. If you started
the hosts yourself, it is written by those that hold the checkpoint's first file, provided that they can find the other files in their own
folder. Otherwise they say that they can't. With `--store`, the first host and the leader write it. The other hosts remove one of an earlier time, with its tables. One of a later time is never replaced, and the command then exits with status 1. If a file can't be read or written, the exit status is 1, and the same command tries again.

The tables so far are written just before it, provided that the writer can read the whole checkpoint, in its own folder or in the `--store`. A launcher is sent the rows by its hosts.
Tables belong to the `result.json` or `partial.json` beside them. If there is neither, don't use them.
A run that a signal stops before its `--until` writes neither tables nor `partial.json`.

The report reads the last commit from the checkpoints in the folder, and disturbs nothing. Where there are none, as when another build made them or the hosts
have disks of their own, it shows the figures of `partial.json` without charts.

### Verifying

`warpsim verify DIR` checks the checkpoint files and pieces in DIR against their checksums, replays the scenario sequentially, and compares every
recorded commit, `partial.json` with its tables, and the result with its summary and tables, or the diagnostic. The replay's tables are written in a private folder under `TMPDIR`. It exits with status 1 at the first difference,
if DIR has neither a checkpoint nor a result to compare, and if the hosts of an unfinished run recorded commits in DIR and none of their files is there. Unless it has a `--store`, the hosts' folders in DIR must have every file of its last commit that they were given, and every file and record of the checkpoints that were kept. A launcher's copy of a checkpoint must be whole. It needs the build that made the run.

A run of an hour would take days on one core. Give it `--keep-checkpoints`, and then `warpsim verify DIR --windows 32` replays 32 stretches between its checkpoints, side by side.
They are evenly spread, and the last ends where the run does. Each must end with the checkpoint's digest, its figures, and every LP's state and pending events, or else with the result and its summary.
`partial.json` and the tables are compared too, though the rows before the last stretch are taken from the checkpoint. A stretch that is not replayed is not checked. Each replay holds the whole model in memory, so `--jobs` limits how many run at once.

### The checkpoints of a sequential run

`--sequential` takes a checkpoint at SIGTERM, SIGUSR1 or Ctrl-C, and resumes from that. So can a parallel run. It commits that checkpoint in its `--store` and `--etcd` too. If those fail for 15 s or have a later commit, the work is saved with no `commit` line. A second Ctrl-C ends it at once, as does any signal after 60 s, or while it is waiting for a file.
From DIR it loads no other checkpoint, so that its result owes nothing to the parallel engine. It saves each checkpoint for which it prints a `commit` line, and prints none below the last in DIR. If DIR remembers an authority that may have a later one, it says so and prints none at all, unless it is given `--take-over`.
It keeps them nowhere else, so with `--until` or `--keep-checkpoints` it refuses `--store` and `--etcd`.
