# An exchange in one round

**The problem.** With `--hosts 4`, the main job took 1.34 times as long as on one host with the same 32 cores, and `step-16k` to 400 ms took 1.8 times. The aim was 1.15, and 1.3 at most.

## What the timeline showed

The earlier count of 43,000 exchanges was out of date. There are 15,000, of three kinds. These are the median round and the sum, on a quiet 32-core machine:

| | rounds among hosts | one host | four, with listening | … and with windows of one round |
| --- | --- | --- | --- | --- |
| bursts, of 68,000 events | 5,940 | 360 µs; 2.6 s | 500 µs; 3.2 s | the same |
| plain rounds of 500 events | 5,900 | 40 µs | 70 µs; 0.5 s | the same |
| long windows of 75 µs and 1,100 events | 1,600 | 200 µs; 0.35 s | 590 µs; 1.1 s | 370 µs; 0.7 s |

- **Workers slept.** They spun for 0.1 ms, which is shorter than a burst's tail. To wake one, or a peer that sleeps in `poll`, cost the sender 15 to 25 µs and the sleeper more.
- **Each batch of frames took a round** of the whole host, in which every block was looked at. A burst's exchange took up to eight.
- **A long window between hosts took a round for each lookahead that had events.** A block is saved when the window first touches it, which takes 0.1 ms, and blocks were first touched in different rounds.
  So the savings came one after another, where a lone host's are side by side.

## What changed

| | |
| --- | --- |
| Spinning | On a fast network a worker spins for 2 ms. An [earlier trial](own-sockets.md#a-training-step-missed) saw no gain, since its runs moved to one host. |
| Listening | Once a host has reported, each link's worker keeps the round open and reads its own socket until the peer's report has come. It first steals all tasks that are left, so every report is sent. A host that runs ahead still waits between rounds, since it has stragglers to repair. |
| Windows of one round | If no mail between a host's blocks fell due within the last window, it bets on that too, as a lone host does. Each host decides for itself. A lost bet undoes the window everywhere, so it is made only on a fast network. |
| A partial result | Each local host finished the LPs of all three files on its disk, and the launcher waited for that, and then did it all again. Now only the launcher does. |

## What each gains

One build with switches, on a quiet 32-core machine, in turn. Seconds, with `--workers 32` so that no run moves. The two sets are of different hours.

| | `step-16k` to 400 ms | the main job |
| --- | --- | --- |
| **First set:** one host | 4.83, 4.20 | 6.04, 5.77 |
| four, as before | 8.53, 7.67 | 7.66, 7.33 |
| … that spin | 7.51, 6.49 | |
| … and listen | 6.76, 5.76 | 7.44, 7.21 |
| **Second set:** one host | 3.75, 3.73, 3.84 | 6.84, 6.20 |
| four that spin and listen, and read their links last | 5.97, 6.08, 5.90 | |
| … with windows of one round | 5.40, 5.09, 5.47 | 7.70, 7.73 |
| … and that read their links first, as now | 5.22, 5.19, 5.23 | 7.32, 7.49 |

So the main job takes 1.14 to 1.24 times one host's time, and **the step 1.39 times, which misses 1.3.** These runs came before the change to partial results, which was not timed on a quiet machine.
A run on four hosts took 0.39 s from its last round to its exit, and on one 0.23 s.

## What failed

| | |
| --- | --- |
| Reading a link after its worker's other tasks, to fill the round's idle tail. `cf31063d` has it. | It lost 3 to 4%, as above. The reading delays the report more often than it fills a wait. |
| The same, but not by the worker that is last | 5.39, 5.63 and 5.38 s, and 7.62 and 7.69. |
| One channel to each peer, or four, in place of two | 6.56 and 6.07 s for the step; 7.26 and 7.17 for the main job. Both are within the noise of the first set. |
| No speculation between hosts | 5.98 and 5.54 s there, but a second pair gave 5.80 against 5.94, with the same rounds. |
| The closer serves the links itself | Not built. A send takes 10 to 15 µs and a round's barrier 5, so six workers that each send one frame are quicker than one that sends six. |

## What stands in the way

In a burst, a sixth of the events cross between hosts, since sprayed packets go by spines and cores of any host. The links' work is 23 of the step's 145 core-seconds, or 0.7 s on 32 cores. Most of it is system calls with cold caches.
For the main job it is a tenth of the dense phase, and no function has over a fifth of that. The rest is waiting, since a host can't steal another's blocks.
