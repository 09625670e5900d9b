# The fault campaigns on earlier versions

What [the fault harness](../docs/promises.md) ran and found up to 594473a, and [at the end](#the-campaign-on-385070b) on 385070b. [The findings](fault-findings.md) say how each bug was mended, and
[the campaign on the present code](campaigns-of-the-first-release.md) has a page of its own.

## On one machine

A shared 32-core machine, loaded several times over. A run has one to six hosts and a few workers, and lasts some seconds. Seeds from 2001 on add
starved hosts, moves of work, pre-emption and traces to the older faults. A fault is counted when it is aimed; a few find nothing to hit.

| commit | seeds | runs | faults | commits checked | runs that failed |
| --- | --- | --- | --- | --- | --- |
| df75c58 to 0464b28, seven builds | see the history of `docs/fault-campaigns.md` | 2,930 | 5,953 | 24,015 | 128, of which 5 through the harness's own errors |
| d725b05, while the later faults were written | 277 of 2001–2300, and 102 aimed by hand | 379 | 868 | 5,133 | 33, all on pre-emption |
| f99f91f | 285 of 2301–2640, and 12 aimed by hand | 297 | 705 | 2,927 | 0 |
| f99f91f | 1–520, 3001–3100, `amnesia` 1–18 | 638 | 1,302 | 3,442 | 5: seeds 246, 3018, 3044, 3064 and 3066 |
| 52229ef | the same | 638 | 1,312 | 4,134 | 1: seed 3066 |
| 33175cb | the same | 638 | 1,304 | 2,641 | 0, though seed 3066 passed by its timing alone |
| 594473a | 1–520, 3001–3100, the new 4001–4100, `amnesia` 1–18 | 738 | 1,513 | 2,620 | 0 |

The last row is the same harness, unchanged, started by those who wrote the last fix. Its runs printed 28 `moving` lines for a slow host, 49 for uneven load, and
65 `preempted` lines, and 40 faults struck during a move. `sweeps` passed 16 seeds on it too. A slow host's `retry` was reached only in 3 runs aimed by hand, on f99f91f.

### What was found

No commit, result, table or diagnostic ever had the wrong contents. These promises were broken:

| what happened | a seed | fixed in |
| --- | --- | --- |
| Two hosts of three announced commits that had two copies. | 48 | 389a131 |
| A run's folder in `--store` was never synced into its parent, so a power cut could take every commit. | 6 | 9af7689 |
| A host that joined while the others published wrote `result.json` with no tables, and exited with 0. | 50 | a6899ad |
| A host that was away when the others finished was still waiting after 180 s. | 24 | f97c256 |
| Two hosts with empty disks made a majority, and announced commits earlier than the last. | 383 | 389a131 |
| A restarted survivor with no majority did not go on, so there was no result. | 219 | f97c256 |
| Hosts that had all just started, and were no quorum, printed `resumed` below an announced commit. | `amnesia` 1 | 4babe45 |
| So did a restarted host that joined a minority which had never stopped. | 452 | by 0464b28 |
| A signal that came while a checkpoint was being written took no new one, and the work since was lost. | 2138 | by f99f91f |
| A move for uneven load made a run four times slower, for good. | by hand | by f99f91f |
| With every record of a commit damaged, the run began again and announced earlier commits. | 246, 3018 | 52229ef |
| A signal during a move was followed by four commits before the run stopped. | 3044 | 33175cb |
| The survivor of two hosts, restarted before any checkpoint, gave up. | 3066 | 594473a |
| A replay after damage to every record printed neither `recomputing` nor `resumed`. | by hand | 594473a |

The damaged records were also provoked by hand, with one host and with three: f99f91f goes back, and 52229ef does not.

A survivor that finds no majority and has an *empty* disk still gives up after 120 s, [as documented](../docs/cluster.md#starting). A plan that meets this will fail the checks.

### A commit's record on three disks

No check counts the copies of a commit's record, so the syncs of 4babe45's 650 runs were counted once. Each of the 4,949 commits without `--store` had its
record synced by a majority of hosts, and by three (all, where there were fewer), before it was announced. Each of the 586 with `--store` had it synced there.

### Checks that were changed

No limit, load or seed was changed to make a run pass. The harness has had three errors of its own; the last cut seed 3064 short on f99f91f.
These checks asked more than the documents do, and were replaced. Each replacement was checked independently, and those found too loose were tightened.

| check | what it now allows |
| --- | --- |
| `verify_agrees` | `verify` may exit with 1 if it names a file that the harness damaged. |
| `recovery_needs_no_person` | A host that comes after the end may give up, with status 1 and the documented message, if its disk has no checkpoint. |
| `a_preempted_run_stops_at_a_fresh_commit` | T may be null if SIGTERM has ended every host (640b2f0). The cluster page had left that unclear, and now says so. |

## On real machines

Six VMs, 24 ms apart, ran `warpsim host` on `corvane-1k.toml` with `traffic.0.messages=1500` and a checkpoint every 2 s, while a fault
struck every few seconds. `scripts/faults check` then compared every line and file with sequential runs. It can't see syncs, or the order between logs.

| commit | seed | faults | among them | commits checked | breaches |
| --- | --- | --- | --- | --- | --- |
| 09e5b04 | 11 | 24 | 7 power cuts (3 with an empty disk after), 9 partitions (3 one way, 2 into halves), 5 pauses, 3 kills | 47 | 0 |
| f7cdbf5 | 12 | 22 | 9 power cuts (3 to all machines, 3 with an empty disk after), 11 partitions (7 one way, 2 into halves), 2 pauses | 61 | 0 |
| 52229ef | 1509 | 26 | 13 power cuts (5 to all machines, 5 with an empty disk after), 12 partitions (6 one way, 4 into halves), 1 pause | 56 | 0 |
| 33175cb | 1509 | 26 | the same, on six fresh VMs | 57 | 0 |
| 594473a | 1529 | 23 | 7 power cuts (3 to all machines, 3 with an empty disk after), 12 partitions (4 one way, 5 into halves), 4 pauses | 56 | 0 |

The VMs had two cores each, but eight for seed 1509, with 12 workers in all. Every host ended with status 0 and the sequential result. After the second,
the fourth and the fifth, no process was left on any machine. The first was not checked for that. The third's search could see hosts and etcd but not workers, which is why it was repeated.

### The main job on 100 eight-core VMs

52229ef ran `corvane.toml` twice with 800 workers and a checkpoint every 2 s, under faults that were chosen by hand. Each run was tried once. Without
faults, and with default flags, the same VMs took 14.4 to 16.4 s; their speeds are noisy.

| faults, in order | recoveries | launch to result | commits checked | breaches |
| --- | --- | --- | --- | --- |
| two power cuts; hosts 30 to 39 cut off for 6 s; a host paused for 3 s; a third power cut | 9 | 28.8 s | 9 | 0 |
| two power cuts, one with an empty disk after; ten scattered hosts cut off for 7 s, and meanwhile the leader's VM destroyed; the next leader paused for 3 s | 8 | 30.2 s | 12 | 0 |

Both results were byte for byte the sequential one. All hosts agreed on each commit. No `commit` or `resumed` line was below an earlier commit, within a log or,
by the machines' clocks, between logs. Every host but the destroyed one ended with status 0; that one's log went with it.
No host or etcd was left running. Stray workers were looked for only later, on 20 of the VMs, which had none.
In the first run the ten neighbours took every copy of some checkpoint files with them, so the rest [recomputed](../docs/cluster.md#when-something-fails) the first 149 µs.

594473a was checked in the same way, on other VMs. With two power cuts (one to host 0, with an empty disk after), ten scattered hosts cut off for 6 s and a
pause, it took 27.1 s and 7 recoveries; with one VM destroyed, 24.6 s. Both results were the sequential one, no line went back, and no process was left on any VM.

Sequential runs to each commit would have taken too long. So the commits' events and digests were compared with those of one machine with 16 workers,
which was taken from each commit's time to the next with `--until`.

## After the last tidying

The harness now counted the copies of records, demanded commit lines, and aimed at `--until` and at hosts left alone. Each fix was followed by the whole campaign again.
Seeds 372, 383 and 423 had passed in every campaign before, so repeating the same seeds under another load found as much as new seeds did.

| commit | runs | what failed |
| --- | --- | --- |
| 594473a | the new `commits` and `alone` plans | a commit at `--until` with one record; a host that forgot that it had worked; a launcher that never gave up |
| 7b7388b | seeds 1–520 | 383 and 423: a host left without the files that it was due |
| b79055f | 866 | 3034: `preempted` named a stale commit; and three runs through the harness's own errors |
| 089306d | 962 | none, but the simulation found a host that worked twice in one epoch |
| 16a1aee | 866 | 372: a store's folder was never synced |
| b5021c1 | 866 | none |

These tests were wrong, and were replaced. Each replacement was checked independently, and those found too loose were tightened. The tightenings in
9250e66 and 9de78a2 were not checked again.

| test | what was wrong | replaced in |
| --- | --- | --- |
| `recovery_needs_no_person` | It wanted a survivor that had never worked, and had no majority, to finish alone. That host can't tell its case from a first start. | c84e2dd, b79055f |
| the reading of logs | It took the rest of a half-written line for a line. | 3eda578 |
| `alone_with_a_slow_disk` | It waited for a line that a short run never prints. | c6f803d |
| the checker's test of records | On a busy machine its run could have no commit to spoil. | a85cd95 to 25c46aa |
| two cluster tests, of copies and of tables | They took for granted that no host is evicted. | eb1745e, 9250e66 |
| the cluster test of damaged records | It passed without the fix that it was for. | 58e9a7c |

## On b5021c1, before recovery was rebuilt

A shared 32-core machine, loaded several times over. A run has one to six hosts and a few workers, and lasts some seconds. Each had one try.
A fault is counted when it is aimed; a few find nothing to hit.

| `scripts/faults …` | runs | faults | commits checked | runs that failed |
| --- | --- | --- | --- | --- |
| `seeds 1-520`, as in every campaign | 520 | 1,044 | 2,629 | 0 |
| `seeds 9001-9100`, never run before | 100 | 237 | 796 | 0 |
| `seeds 3001-3100` | 100 | 231 | 677 | 0 |
| `amnesia 1-18` | 18 | 18 | 63 | 0 |
| `commits 1-100` | 100 | 102 | 514 | 0 |
| `alone 1-12` | 12 | 12 | 0 | 0 |
| `sweeps 1-16` | 16 | not counted | not counted | 0 |

These passed too, with the same kernel and recovery protocol:

```sh
WARPSIM_SEEDS=1000000 cargo test -p warpsim-engine --test simulation
WARPSIM_SEEDS=0..1000000 cargo test -p warpsim-recovery --test simulation
scripts/fuzz 120    # ten fuzzers, two minutes each
```

## The campaign on 385070b

What [the fault harness](../docs/promises.md) found on `385070b`: **no answer was wrong, no commit went back, and no run hung.** One lesser promise was broken:
[with slow disks, a pre-empted run is late to stop](#a-late-stop). This was checked independently, without sight of the source. The journal has
the campaigns on earlier versions above, and [the bugs that they found](fault-findings.md). Several of those showed in one run of
hundreds, and only by its timing, so more may be left.

### On one machine

Ten cores of a shared machine, loaded several times over. A run has one to nine hosts and a few workers, and lasts some seconds. Every run that was started is counted.
A fault is counted when it is aimed; a few find nothing to hit.

| `scripts/faults …` | runs | faults | commits checked | runs that failed |
| --- | --- | --- | --- | --- |
| `seeds 1-520`, as in every campaign | 520 | 1,046 | 3,568 | 0 |
| `seeds 3001-3100` | 100 | 226 | 588 | 1 |
| `seeds 3071`, four times | 4 | 8 | 170 | 0 |
| `seeds 11001-11100`, never run before | 100 | 225 | 865 | 0 |
| `ai 201-260 2101-2140`, never run before | 100 | 205 | 1,135 | 0 |
| `sick 1-96`, and the new `301-348` | 144 | 206 | 1,190 | 0 |
| `sick-late`: 8 and 24 three times, and 9, 16, 17, 32, 40 and 48 | 12 | 12 | 395 | 0 |
| `old-disks 1-24 105`, and the new `201-215` | 40 | 40 | 589 | 0 |
| `amnesia 1-18` | 18 | 18 | 83 | 0 |
| `commits 1-100` | 100 | 103 | 774 | 0 |
| `racks 1-30` | 30 | 45 | 358 | 0 |
| `alone 1-12` | 12 | 12 | 0 | 0 |
| `rows 1-20` | 20 | 40 | 477 | 0 |
| `resizing 1-16` | 16 | 31 | 55 | 0 |
| `seeds 1-12 --load corvane-1k` | 12 | 31 | 34 | 0 |
| `slow-stop 0-7`, twice | 16 | 32 | 157 | 6 |
| all | 1,244 | 2,280 | 10,438 | 7 |

`sweeps 1-16` passed too. So did `short` and `ai 301-340` on a later build, which adds `warpsim explain`. The fuzzers and the seeded simulations are not part of these figures.

#### A late stop

**A pre-empted run may announce several more commits before it stops.** Seed 3004 announced five in 5 s, where the check allows three. With every sync 0.15 s slow (`slow-stop`), six runs of eight
failed so on an overloaded machine, and the slowest took 15 s to stop. With less load, none of eight failed. No work was lost, and each gave the right result. Checkpoints seem to queue up when storing one takes longer than
`--checkpoint-every`, so that the last waits behind them. 8592cfd queues them too, though it passed those eight plans.

Since then, a leader asks for no checkpoint while the last is still unrecorded, for up to 10 s. That build was checked with the same harness, but not independently, and not in full. It passed `slow-stop 0-7` twice, `seeds 3001-3100`, `short`,
`commits 1-40`, `sick 1-32`, `old-disks 1-8`, and 519 of `seeds 1-520`. Seed 478 was stopped before its verdict, while a lone host was waiting its two minutes for others. The failure did not show on the earlier build in that trial either,
so the mend is unproven. Side by side, `slow-stop` made 42 commits with it and 81 without.

#### Found on the way

The same check began on `6119414`, where `seeds 1-520` passed. These were mended before `385070b`.

| what happened | a seed | mended by |
| --- | --- | --- |
| A leader that accepted no connections was soon let back in, led again, and blamed sound hosts. On an overloaded machine the run had not ended after 180 s. | `sick 8` | c576a51 |
| At the end, the leader waited again and again for an unreachable host's pieces of rows, though others had copies. After 60 checkpoints it had not ended in 180 s. It now waits once, for about 10 s. | `sick-late 24` | ce76e0e |
| A launcher that attached printed the `started` line of an epoch that was over. | `seeds 3071` | 385070b |

Seven other failures were laid to the harness. Three were its own errors (`sick 22` and `44`, `commits 7`), and two runs of `sick-late` were too long to reach their fault. In `sick 66` it was starved, and held up
every sync for seconds. In `old-disks 105` a launcher rightly gave up, since most machines had no power; that is now documented, and excused only then.

On 8592cfd, `sick 8-15` fails three times, by hung disks and dying workers, and `old-disks` finds commits that only a minority had recorded. The latter was not seen to take a commit back there, in a dozen runs or so.
