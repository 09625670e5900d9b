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

Both kinds of keeper are the same `Shelf`. Rows that a shelf has are not sent again. The same shelves spread a scenario's files: each holder serves three machines at a time, where the sweep alone would need 48 minutes to send 200 MB to a thousand.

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
