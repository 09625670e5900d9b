# Version 34 of the network model

## Exposed time by kind, under stragglers and skew

The split took the mean of all ranks' waits. With busy experts or stragglers most ranks wait for those, and not for the network, and the ideal pipeline that was to take that off ran each replica alone.
Now only the ranks that set the pace are heard, and the ideal run has two ranks for each stage of each distinct slow replica, with collectives as barriers. A kind gets what the first lose beyond the second.

| exposed time, in units of 10 µs | before | after | right |
| --- | --- | --- | --- |
| 16 experts with a skew of 2, and next to no gradients | expert 439, data 63 | expert 487, data 15 | nearly all expert |
| DualPipe with skew and two stragglers | expert 41, data 24, pipeline 14 | expert 61, data 21, pipeline 5 | mostly expert |
| full sharding, with stragglers in two replicas | pipeline 55 | data 43, pipeline 11 | mostly data |

A wrong guess: that a straggler always sets its stage's pace. With light experts it waits for the busiest rank, and booked that rank's network time as `data`. The pacer is whichever computes longer.

## A window that opens at a fault

Version 33 opened the default window halfway to the first fault, so as not to miss messages that were created before the fault and delayed by it. Half was arbitrary, and a what-if that added a fault at 110 µs had to start from 55.
A smaller margin would only have been another guess. The window now opens at the fault, and measures any message that is delivered from then on. Nothing is counted before it opens, so a what-if can start from the last checkpoint before the fault.

## Memory

`llama3-405b` on `dgx-h100` warned `out_of_memory` at 100 GB, though the published run fitted. There were two causes. Every layer kept 17 elements for each of its input, which is right only for a plain GPT; counted from the layer's shape, Llama keeps 13.6.
And a data sheet's "80 GB" of memory is 80 GiB. The job now needs 84.2 GB of 85.9.

## The kept results

All four were made again with `--sequential`, side by side on a crowded machine, in 9 to 11 minutes each. No figure under `network` moved.
The digests did where greetings are now left out: the main job has 3,760 events of maintenance in place of 34.8 million, and `hyperx-hot-spots` none in place of 177 million.
A release build of `8798a5b5` gave the same bytes for all four on 32 workers.
