# A study over a thousand machines

## The problem

One dense run gains nothing from small machines on a slow network, but a study's runs never wait for each other. [A sweep on hosts](sweeps-on-hosts.md) had four limits, all known from its design:
it needed a login to each machine, a run that lost its machine began again, one slow machine could keep the sweep waiting for as long as it liked, and a killed sweep stopped all runs.

Two facts make this much simpler than a run's recovery. Any whole checkpoint is right, whoever made it, and so is any result. So a run may be on two machines at once, a copy may be stale or lost, and nothing needs a vote.
A *ticket* for each dealing only keeps old news apart from new.

## One protocol, two ways in

| option | |
| --- | --- |
| A launched machine calls the sweep's port, like any other | Not built. `--hosts` has promised to need no open port, and a laptop that can log in to a cluster often can't be called from it. |
| **The same messages through the login's pipes, or over TLS** | Only the frames' carrier differs. The command is kept going by the launcher's `KeptCommand`, which was taken out of its supervisor, and the sweep's own copy of that is gone. |

A machine that has joined does not trust the sweep with its files. A run's name can't be deserialised if it is a path, the places of large files are replaced by the machine's own, and flags pass only if they are on a list.

Each link has one thread at the sweep, which also writes that machine's files, and all share one lock for the bookkeeping. Both sides of a ping cost about 150 µs on the VMs, so the sweep sends at most 500 a second.

## Where checkpoints go

The first plan was that the sweep keeps them all, compressed. **That was a wrong guess.** A checkpoint of 18,576 nodes has 9.3 MB, and `gzip -1` leaves 7.8, since it is compressed already.
A thousand of them every 40 s are 230 MB/s, and the network gives one machine 70.

| option | |
| --- | --- |
| the sweep keeps all | Three times its network, as above. |
| the sweep takes the oldest first, as fast as it can | Not built. A loss would cost over two minutes, and results would queue behind copies. |
| one other machine | Not built. If a tenth fail at once, a tenth of their runs would lose everything. |
| **the sweep up to 10 MiB/s, and beyond that two other machines** | Small studies need no links between machines. In a large one each machine sends and takes half a megabyte a second. A machine that reaches no other falls back on the sweep. |

Both kinds of keeper are the same `Shelf`, which [has since become a store](one-shelf.md). Rows that a shelf has are not sent again. The same shelves spread a scenario's files: each holder serves three machines at a time, where the sweep alone would need 48 minutes to send 200 MB to a thousand.

A copy is renewed when the checkpoint in it is 30 to 40 s old and there is a later one. A run's own interval is a minute at most, so that bounds the loss.

## The end of a study

Runs are dealt by their forecast, the longest first. That leaves slow machines. Their speed can't be had from the forecast, which is out by up to four times for a congested run, and a benchmark at joining would miss a neighbour who comes later.
So it is measured on the run itself: once nothing waits, an idle machine starts from a fresh copy. If it draws level the first attempt is ended, and if it gains no ground in 15 s it is ended itself.
Each race doubles the wait before the next, so a few long runs on many machines waste little.

## Whose fault a failure is

The old rule was that three sound machines make a failure final. Among a thousand, three full ones that have yet to fail look sound. So a failure does not count if it names a shortage, or if its machine has finished no run while another has.
A machine that fails rests for a time that doubles. A full disk at the sweep blames no machine.

## On one machine

200 machines joined from network namespaces of their own, on six cores, for 600 runs, with all copies forced onto other machines. Four had disks of 300 kB. Each second one was struck: 27 killed, 27 killed and wiped, 24 sent SIGTERM, 25 paused and 35 cut off, the last two for 25 s.
The sweep was killed twice. It ended with status 0, and both tables were those of a sweep without machines, but for the three columns of timings. Its process held 200 MB at most.

## The question for VMs

Six cores can't show what a thousand real machines do to one sweep's network and disk, or how long the end takes on machines of different speeds.
**With a sweep of runs of one to five minutes on up to 1,000 one-core machines, while a tenth of them fail, is 85% of the cores' time useful, and is the table one machine's?**

*Useful* is fixed beforehand. It is the processor time that each run's finishing process took for events and messages, scaled up by the events that it did not have to compute. Starting, checkpoints, copies, lost work, races and idle time are not useful.
It is divided by the time for which machines were up, from the first run's start to the sweep's exit.

## The trial on VMs

**The table was one machine's. The share of useful time was 72%, so the aim of 85% is missed.**

A rehearsal on ten machines lasted 158 s, with one destroyed, one crashed, one cut off and the sweep killed once. It gave 86%.

Then 999 one-core VMs joined a sweep on a four-core one. It had 2,380 runs of `corvane-19k` with 750 to 3,000 messages for each endpoint, which took 54 to 229 s on the median machine. Machines differed by up to two times.
It was to last 15 minutes. But starting the VMs and copying the program to them took 14 of the 24 minutes that could be spent, so it was cut to seven. All trials together took 356 core-hours.

| at, s | what happened |
| --- | --- |
| 4 | All 999 had joined and had a run. |
| 89 | 25 lost power, and joined again 18 s later. |
| 129 to 145 | 25 were destroyed. |
| 169 to 235 | 10 were paused and 15 cut off, for about 40 s each. |
| 271 | The sweep was killed, and listened again 3 s later. After 5 s more all 974 machines were back, with their runs. |
| 294 | The last waiting run was dealt. |
| 309 to 322 | 25 more were destroyed. |
| 355 | 99% of the runs were over. |
| 424 | The last was over. The table took 2 s more. |

The runs repeat 14 computations under 170 names. All 204,680 cells of `results.csv` but for timings, names and folders were those of the 14 on one machine, and so were the 966 tables that were compared. No sound machine was given up.

| of 414,000 core-seconds for which machines were up | share |
| --- | --- |
| useful | 72.1% |
| no run was left to deal: idle, or in one of 568 races | 23% |
| all else: starts, checkpoints, copies, lost work, and the sweep's restart | 5% |

Counting the time for which machines were down as well, 70.1% was useful.

**So the loss is the end, which lasted 132 s.** Half of that is the last runs' own length, about a minute. The other half is six runs whose machines were destroyed after the last run had been dealt: they were missed after 15 s, and then began nearly afresh.
With the same end and the same 5%, a sweep of 15 minutes would be about 85% useful, and one of an hour 92%. That is arithmetic, and was not measured.

The sweep was no bottleneck. It used a tenth to two thirds of one core, and took in 27 MB/s at most, nearly all of it results. The checkpoints' copies stayed among the machines.
Its memory grew with the results that arrived, to 1.1 GB in each of its two starts. The growth slowed near a megabyte for each link. Its cause was not found.

What would shorten the end, untried: an idle machine is now chosen by its number, though the runs that it has finished tell its speed. And a run could be challenged as soon as its machine has missed one ping.

## Faults that were found afterwards

The trial ran without these mends. The first came from its record, and the others were found independently.

| fault | mend |
| --- | --- |
| After a restart the sweep counted a copy's age from then, so a run could lose up to 80 s. | A run that is taken up is copied at once. |
| A machine ran a damaged copy of a scenario's files, and **the table was wrong.** | They are checked against their hash. A run checks large ones itself. |
| `join --out DIR` **removed finished runs** that it found there, and two machines could not share a home. | Each takes a numbered subfolder of its own. |
| A run's last checkpoint at a stop went to its usual keepers, which may be given back with it. | It goes to the sweep, though a thousand of 9 MB then take two minutes. |

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

Runs are dealt the longest first. A machine that has joined takes, of the flags after `--`, only those that tune a run. It has `--workers` and `--total-memory` of its own.
By default, lines of a hosts file that name one machine divide its cores and memory. A machine of `--hosts` keeps its runs in `dealt/`, under the full path of `--out`, and removes each once its files have arrived.

- The 15 s of silence after which a machine is given up double each time, until it has finished a run, so that a slow machine gets on.
- A run that has failed on all machines that answer waits up to two minutes for one that is away, or has yet to join.
- Without `--listen`, a sweep also gives up if no machine has ever answered, after three tries of each.
- While a sweep is stopped, machines that have joined wait for it.
- A checkpoint is copied at each `--checkpoint-every`, if that is shorter than 30 to 40 s. An estimate has none, and begins again.
- Where copies go to two other machines, a run falls further back only if all three are lost within seconds. Each machine listens on the first free port from 7440 to 7455.

Sweeps that share a folder claim their runs by locks. Before each ends, it does the runs that another has left, and says if others still have some.
Where [locks are not trusted](../docs/results.md#whose-a-folder-is), a sweep that is paused for over 6 s may lose a run to another. It then stops with status 1.
