# A run's start and end, and what is slower than in 0.1.0

**The problem.** The main job misses its aim of 4.2 s, and it was not known how much of its time lies outside dense rounds. Three small runs were thought to be slower than in 0.1.0.

`c4518ef8` and 0.1.0 ran in turn, three times each, on a quiet 32-core VM. Both were built with 16 codegen units.

## The main job's time

These come from `WARPSIM_TIMELINE` and `run.json`, in seconds.

| | every run |
| --- | --- |
| launch to exit | 6.77, 6.09, 6.41 |
| launch to the first GVT | 0.09, 0.09, 0.09 |
| the first hundredth of the events, where a mean one takes 0.06 | 0.10, 0.10, 0.10 |
| the last hundredth | 0.15, 0.13, 0.13 |
| a worker's time in saving: the one checkpoint, and 0.02 for finishing its LPs | 0.14, 0.11, 0.13 |
| the last GVT to exit | 0.40, 0.38, 0.38 |
| launch to exit, with no checkpoint | 6.76, 5.95, 6.05 |

So about 0.7 s could go at the very most, which does not reach the aim. The checkpoint comes after 5 s. Putting it off would gain 2% for this one length of run and lose more work in a failure, so it stays.

## Writing the tables

Most of the end goes on 1.1 million rows. A host's threads share one heap, and each block of rows took three lists from it. A profile showed two or three cores at work.
These are the seconds from the workers' end to the published result, with one message for each endpoint, on 18 cores of a busy machine:

| | before | after |
| --- | --- | --- |
| Blocks are read into one list, sort keys are made on all cores, and a column is written 1,024 cells at a time | 0.35, 0.37, 0.37, 0.30, 0.38 | 0.29, 0.28, 0.27, 0.24, 0.29 |
| In place of that, the heap grows by 64 MiB at a time. Not kept | 0.23, 0.28, 0.25 | 0.20, 0.21, 0.20 |
| … or has huge pages, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. Not kept | the same | 0.17, 0.20, 0.16 |

The tables are the same, byte for byte. The first row's three parts were not timed by themselves, nor on 32 quiet cores. The other two rows act on every process for the whole run, and their cost in memory was not measured.
They point to page faults, so huge pages for the merge's own lists are the next thing to try. One thread also spends about 20 ms on the inventory, and about as long on hashing each table three times.

## Small sequential runs

A sequential run that is forecast to be tiny now sorts its rows on its own thread. With `--until 1ps`, on 18 busy cores, it starts 14 threads in place of 32. Its processor time is 33, 28 and 28 ms against 48, 41 and 62, each a mean of ten runs.
A sweep's [tiny runs](tiny-runs.md) did that already, so they still miss their aim.

## What is still slower or larger

None of this has been mended.

| | `c4518ef8` | 0.1.0 |
| --- | --- | --- |
| `phold-remote`, s | 1.41, 1.81, 1.38, 1.28, 1.32, 1.24 | 1.29, 1.27, 1.22, 1.13, 1.18, 1.12 |
| `on-chip-mesh` with 1,000 messages, s | 3.56, 3.27, 3.59 | 3.08, 2.84, 2.83 |
| `fat-tree-collectives`, MiB | 3,198, 3,125, 3,284 | 2,779, 2,996, 2,848 |
| `shared-cluster`, s, which was wrongly thought slower | 1.51, 1.53, 1.42, 1.42, 1.50, 1.45 | 1.71, 1.67, 1.59, 1.67, 1.55, 1.50 |

- In `phold-remote` a worker's messaging takes 0.18 s against 0.09, which is most of the loss. The likely cause is that [mail is sorted](sorted-mail.md) however little there is. The run of 1.81 s took 45,000 rounds in place of 11,000, as if a trial had shut its window.
- `on-chip-mesh` has as many rounds as before, at 21 µs each against 18. Fetching a round's plan all at once might help, and has not been timed.
- The cause of the memory is not known.

On idle cores the default was within a tenth of `--optimism none` for nine scenarios of eleven, by medians. `rpc-chains` took 0.28 s against 0.25, and `alltoall-roce` 0.35 against 0.29.
Of seven that ran with `--workers 1`, only `rpc-chains` lost by more, against 0.24. `incast-roce` took 1.01, 1.01 and 1.13 s against 1.05, 0.96 and 0.99. Busy cores were not timed again.
