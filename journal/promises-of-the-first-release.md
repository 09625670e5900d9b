# How each promise stood in release 0.1.0

These 91 promises were listed independently for `d49f008`, from the project's requirements and its documents and without sight of the source. Then 50 were broken. The last column is the verdict of
[an independent check](campaigns-of-the-first-release.md#the-last-check) of `1884739`, with real processes on one machine. *Held* means only that its cases found nothing.
[Another page](../docs/promises.md) says what the project's own harness checks.

## The requirements, at full strength

| | promise | standing |
| --- | --- | --- |
| P1 | Committed output, meaning statistics and events below GVT, is identical to a sequential run for any process count, crash pattern or message timing. | held |
| P2 | Committed output is saved durably in a GVT checkpoint and never retracted. After a crash or a partition, the run resumes from that checkpoint: late, never different. | held, but see [the limits](../docs/known-issues.md) |
| P3 | A suspension whose triggering event falls below GVT halts the run with a diagnostic. No result is published. | held |
| P4 | A run ends once no real events remain. Maintenance events scheduled after the last real event are dropped. | held |
| P5 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | held |
| P6 | A node that comes back with an old or empty disk catches up before it votes or answers. | **broken** by a launcher's disk that is rolled back along with three others: one of [the limits](../docs/known-issues.md) |
| P7 | Never lose data that was confirmed as saved. | held |

## Commits

| | promise | standing |
| --- | --- | --- |
| P8 | The time in `commit` and `resumed` lines is never below an earlier commit, whichever host printed that, and across restarts. | **broken** by a host that is stopped just as it prints: one of [the limits](../docs/known-issues.md). Hosts that were left running are a [known issue](../docs/known-issues.md) |
| P9 | A `commit` line has the same time, count and digest as `--sequential --until` that time. | held |
| P10 | A `commit` line is printed only once its checkpoint is synced, on three machines or on all there are. | held in part: judged by power cuts and wiped disks. One machine under two addresses is a [known issue](../docs/known-issues.md) |
| P11 | On three machines or more, a commit survives any two disks that come back old, empty or not at all. | held |
| P12 | On two machines a commit survives either disk; on one, a crash or a power cut. | held |
| P13 | With `--store` and `--etcd`, a commit survives the loss of every host's disk. A run finds its last commit in the site's etcd from any hosts. | held |
| P14 | A run can resume from a store alone. | held |
| P15 | Lost copies are made again, so that two more disks may be lost soon after. | held |
| P16 | With two racks or more, no rack holds all copies of anything. | held |
| P17 | With three racks or more, commits go on after the loss of any one, if most hosts are left. | held, but a firewalled rack can break it: a [known issue](../docs/known-issues.md) |
| P18 | A damaged file or record is named and replaced. If all copies are gone, the run says `recomputing`, and announces nothing until it is back at its last commit. | held |
| P19 | Hosts that can't commit print no `commit` line, say why, go on, and publish the same result. | held |
| P20 | After a power cut to all, the same command resumes, or one with other hosts and workers. | held |

## Failures of hosts

| | promise | standing |
| --- | --- | --- |
| P21 | A killed worker, host or leader is noticed, and the others go on from the last checkpoint. | held |
| P22 | A host that is paused or cut off, one way or both, is left out, and the rest go on. | held |
| P23 | A sick host sits out, even if it leads: firewalled, with a hung disk, losing its workers, or unable to reach etcd. | held in part: only that the run stays right and goes on after mending, not that it commits while the host is sick |
| P24 | A slow host is evicted, and tried again after 30 s. | held in part: only a host that keeps pausing; no CPU quota, slow disk or slow network |
| P25 | No more than a quarter of the hosts are evicted at once, and moves never keep a run from its end. | held |
| P26 | A host whose disk is full says so and exits with status 1, and the others go on. | held |
| P27 | Once the faults are mended, commits go on. A machine that comes back, with any disk, is given work again, and a launcher starts a host that dies again. | held in 199 runs of 200. [One](campaigns-of-the-first-release.md#the-last-check) was still computing a lost commit again when its time ran out. Hosts that keep coming and going are a [known issue](../docs/known-issues.md) |
| P28 | Whatever a run waits for, it says so within about 5 s. | held in part: for six kinds of wait, not every one |
| P29 | A handler that loops or aborts is named, and the run fails with status 1; a pause is never taken for one. | held |
| P30 | When memory runs out, or time passes 213 days, the run fails with status 1 and can be resumed. | held in part: tried with `ulimit -v` and the end of time; no kill by the kernel for lack of memory |
| P31 | No process outlives a run. The hosts of `--hosts H` die with their launcher. | held |
| P32 | A launcher always gets all the files. Hosts that are started by hand leave them on the first three, or say who has them. | held |
| P33 | It all holds with scores of hosts, with several on a machine, and over a slow network. | held in part: all hosts are on one machine, and not the 1,000 that were aimed at |

## Starting and stopping

| | promise | standing |
| --- | --- | --- |
| P34 | Hosts may start in any order. One that never finds a majority exits with status 1 after 120 s, and says so. | held |
| P35 | Hosts outlive their launcher. The same flags attach to them, and other flags restart them from their last checkpoint. | held |
| P36 | Ctrl-C takes a checkpoint and stops the run, and a second one stops it at once. | held |
| P37 | On SIGUSR1 or SIGTERM a run commits its work so far, prints that `commit` and `preempted`, and exits with status 1; also before its authority answers. | held |
| P38 | Hosts that fail after the signal are started again. The run leaves without a commit only after 60 s, or if work has not begun or the signal ended every host. | held |
| P39 | A signal to all hosts stops the run likewise. One to a minority ends only those, and they are started again. | held |
| P40 | In Slurm a run finds its nodes, and `--requeue` carries it through pre-emptions and time limits. | held in part: tried with SIGUSR1 and `scontrol requeue` on a real Slurm; no real time limit, topology or failed node |
| P41 | `--until T` commits exactly the events before T, prints that line, and writes the sequential run's `partial.json`. A run that is already past T prints its last commit. | held |
| P42 | A second run in a busy folder is refused with status 2. | held |
| P43 | A folder that holds another scenario's run is refused with status 2, and left untouched. | held |
| P44 | A host with another secret, scenario or `--until` can't join or end a run, and the hosts say what differs. | held |
| P45 | A weak secret, or a file of it that others can read, is refused. The secret is never on a command line. | held |
| P46 | All links are TLS with certificates on both sides, and strangers can't use up a host's files. | held in part: one flood of etcd's ports ran out of time while the run was committing, and no wrong certificate was tried |
| P47 | A run on one machine listens on loopback only. | held |
| P48 | A wrong clock does no harm. | **broken** on `637214c`, by a clock that stood at 1970: a [known issue](../docs/known-issues.md) |
| P49 | Ports need no choosing, even where hosts or runs share a machine. | held |
| P50 | `--store s3://…` and an etcd with passwords or certificates work like the plain ones. | held in part: S3 is a stand-in, over plain HTTP |

## Results

| | promise | standing |
| --- | --- | --- |
| P51 | `result.json`, the summary and the tables are the sequential run's, for any workers, hosts and optimism. | held |
| P52 | `diagnostic.json` is the sequential run's. A state that only a wrong guess produced never halts a run. | held |
| P53 | A folder never has both a result and a diagnostic, and either takes the place of `partial.json`. | held |
| P54 | A folder that has `result.json` has all the other files, also after a power cut. | held |
| P55 | No row of `output.records` is lost or doubled, through any recovery. | held |
| P56 | `hosts/` may be removed after the end. The same command then says `already_finished`. | held |
| P57 | Packets add up: sent + retransmitted = delivered + duplicates + dropped + trimmed + stuck. Messages are delivered or failed, and no credit is owed without a deadlock. | held |
| P58 | A network that deadlocks, loses messages or can't finish ends with status 0 and says so in `outcome`. | held |
| P59 | An idle network's latency is exactly the documented sum, and percentiles are within 0.4%. | held |
| P60 | `run.json` counts what the run did. | held in part: only the counts of workers, hosts, epochs, checkpoints and events; not the times or memory |
| P61 | The exit status is 0 for a result or `--until`, 2 for bad input, 3 for an impossible state, and otherwise 1. | held |
| P62 | With `--json`, standard output has nothing but JSON lines. | held |
| P63 | `verify` passes a sound folder, and exits with status 1 at any difference in checkpoints, result, summary, tables or diagnostic. | held |
| P64 | An unknown key is an error, and so is `--set` or `--vary` of one that does not apply. `check --json` prints one object either way. | held |
| P65 | The guides' commands print what the guides show, and `examples` overwrites nothing. | held in part: only the `console` blocks, and not the `sh` blocks or the tutorials |

## What-ifs

| | promise | standing |
| --- | --- | --- |
| P66 | A what-if's result and tables are those of a run from zero, whatever has changed. | held |
| P67 | It starts from the latest checkpoint that the change can't have affected, or from zero, and says why. | held |
| P68 | A what-if's folder is an ordinary run's, which can be stopped, and goes on through faults. | held |
| P69 | A what-if leaves its parent untouched. | held |
| P70 | `--keep-checkpoints` keeps every checkpoint, in a `--store` too. | held |

## Sweeps

| | promise | standing |
| --- | --- | --- |
| P71 | A sweep's rows are those of separate runs, also where they share a beginning. | held |
| P72 | A sweep that is stopped in any way goes on with the same command, and loses no finished run. | held in part: with signals and kills, but no power cut |
| P73 | Added values run only what is new, and an edited scenario never mixes two designs in a table. | held |
| P74 | Several machines may share a sweep's folder, and the last writes the whole table. | held in part: tasks share a local folder; no NFS or Lustre |
| P75 | `summary.csv` has the means of the completed runs, with 95% intervals by Student's t. | held |
| P76 | A sweep's status is 1 if a run failed, or else 3 if one met a bug; no such run stops the others. | held |
| P77 | `saturate` brackets the limit within 0.01 and 5%, and goes on if it is interrupted. | held in part: only some searches |

## Measuring, reports and Python

| | promise | standing |
| --- | --- | --- |
| P78 | `measure = "steady"` finds the window, and a misleading figure gets its warning. | held in part: for seven of the warnings. Some have a [known issue](../docs/known-issues.md) |
| P79 | A scenario always gives the same result, and its seed decides every random choice. | held |
| P80 | `explain` names the link at the root of the delay, or the events that led to a bug, for any finished run. | held in part: only incasts, the guides' cases and an idle network |
| P81 | `report` makes one page that works offline, and does not disturb a run that is going on. | held |
| P82 | Traces and size distributions are read as documented, and a malformed one is refused with its line. | not checked since the readers of GOAL and Chakra were changed |
| P83 | Collectives, training jobs and Ethernet behave as their formulas say. | held in part: for 14 collectives, a pipeline and the scripts' Ethernet cases; no hierarchical collectives, experts or host costs |
| P84 | Python's calls give the command line's folders and figures, and resume when interrupted. | held in part: only run, sweep and report, from the package's folder; not `pip install` |
| P85 | Python raises `BadInput`, `ImpossibleState` or `Error` by the exit status, and passes warnings on. | held |
| P86 | A model of one's own gets the same guarantees, and `--check-handlers` names a handler that is not deterministic. | held in part: on one machine, and there are [limits](../docs/known-issues.md) |

## Memory and speed

| | promise | standing |
| --- | --- | --- |
| P87 | A worker holds at most `--memory` for speculation, or twice that with slack, and a rollback storm does not stall GVT. | held |
| P88 | Recording rows takes disk and not memory, and a long run's memory stays flat. | **broken** by a very small model: a [known issue](../docs/known-issues.md) |
| P89 | `check` forecasts a run's memory and events. | held |
| P90 | 250,000 LPs and 2 billion events on 800 workers take under an hour. | held in part: on one machine, with `637214c` |
| P91 | The figures agree with other simulators' as stated. | held in part: only BookSim's latency. The project's own three comparisons were repeated, with the same figures |
