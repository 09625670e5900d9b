# Moving work

Every round waits for its slowest worker. Three things make one slow: its machine, its LPs, and its neighbours on the core. All three are
met in the same way, by a new epoch, since that needs no code that a failure does not need too. The question is only when.

## A slow machine

One VM of 100, shared with 24 busy programs, made the main job five times as slow.

**What to measure.** These were weighed on paper, and only the last was built.

| sign | why not |
| --- | --- |
| who reports last in a round | So does a host with the hot LPs. On the grid, the slow host's whole row is late too. |
| the scheduler's count of time spent waiting for a core | It misses stop signals and a stalled VM, and a hot host waits for its own threads. |
| time awake, against time on a processor | Chosen. A thread samples the workers' bells 100 times a second, and counts its own oversleeping against them all. It knows nothing of rounds. |

**What to do.** A smaller share would not help: a host that is stopped for 75 ms in each 100 holds up every round that it is in, with any
share. So it is left out, and stays a member without workers only where commits need its disk.

`corvane-19k` on four hosts of two cores, on a machine whose load average was 40 from other work, so that the wall times say little. One run each.

| one host | noticed after | new epoch after a further | from | wall |
| --- | --- | --- | --- | --- |
| as fast as the rest | never | | | 14.2 s |
| stopped for 75 ms in each 100 | 0.9 s | 0.02 s | zero | 11.3 s |
| the leader, with six busy programs on its two cores | 0.85 s | 0.02 s | zero | 11.9 s |
| given a quota of a quarter, 3 s in | 0.9 s | 0.7 s | a fresh checkpoint | 14.1 s |

**What was wrong.** At first a host spoke up only when its starvation was costly. On one overloaded machine all hosts were just under that line, the one that crossed it
seemed alone, and was relieved: two cluster tests failed. Now a host also tells of starvation that costs little, and nobody goes while many do.

## A fixed partition, against moving by measured load

Moving won. The fixed partition is still how every run starts, so there is no losing code; `9e302a7` is the last commit that has only that.

LPs count what they send in any case, for their keys. Each worker reads those counts five times a second, so events pay nothing. The leader
keeps a better partition ready, tries each *new* measurement on it, and moves when the time that it would have saved exceeds the price of moving.

@TABLE@

**Wrong guesses.**

- Loads were smoothed as rates. But the run is fastest when it is balanced, so an old, balanced phase outweighed the new one, and a hot spot that had moved
  was followed 2 s late. They are now smoothed as shares, and the old ones fade as fast as they foretell badly.
- The price was the same for every move. The collectives on a fat tree then moved four times in their last 6 s, and took 15.5 s in place of 14.3. It now doubles with each.
- A checkpoint was guessed to cost what the start did. The main job starts in 0.1 s and takes 1.6 s for one, so the guess is now by the model's weight.

It can't help where one router is the hot spot, or where rounds and not events take the time.

## Busy programs on one machine

Moving LPs off a crowded worker is no use, because the kernel moves workers between cores, and because a worker with no LPs still holds up each round. So the
run goes on with fewer workers, unless `--workers` was given. On eight cores, the first 100 µs of `corvane-19k` took 2.7 s alone, 4.1 s beside
one busy program, and 3.0 s beside it with seven workers. With two programs it was 4.2 s against 3.7, so past three tenths of the cores it is better to share.

@CROWD@

Counting the workers' waits as the others' unmet demand was a mistake: four programs were taken for five or six.
