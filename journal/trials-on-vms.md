# Three trials on VMs

The questions were written before the runs. Hosts on one machine share its cores, and their round trip is 20 µs, where that between VMs is over 1 ms. So one machine can't answer any of them.
Each trial starts its hosts by hand, and was first rehearsed on a few network namespaces.

## The main job on 800 cores

**The question.** Is the main job quicker than in 0.1.0 with `--workers 800`, and do [parcels](parcels.md) halve the time in messaging? Does it publish the sequential result when one machine is killed, and when a rack of ten is paused?
The only runs of 100 hosts since 0.1.0 took turns on two cores, and all three had a recovery that was not explained.

**Where.** 100 eight-core VMs, the fewest of that size that give each worker a core, for nine minutes at most. Each build runs three times, in turn, and the new one also with default flags.

## Slices of the step on 131,072 GPUs

**The question.** Do 25 machines run the step's rings, or its bursts, faster than one of 32 cores? [On paper they don't](whole-step.md), and that decided where the whole step runs.
Does a run with default flags choose a number of hosts that is no slower than all of them?

**Where.** 25 eight-core VMs, as in that estimate, for seven minutes at most. Each slice takes about 15 s on one machine, whose digest it must give.

## Machines that come and go

**The question.** Does `corvane-wide` give one result, and how long do its commits stop, when it loses its leader's rack, has another cut off for 10 s, loses a host every 4 s, and gains six machines?
[One authority](run-ids.md), [joining, and the watch by neighbours](churn.md) have run at this size only in the seeded simulation and on loopback, where most hosts were idle and no copy of a checkpoint held up a heartbeat.

**Where.** 250 two-core VMs in ten racks, and six more that join, for twelve minutes at most.
