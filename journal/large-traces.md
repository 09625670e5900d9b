# A trace of 2 GB

## The problem

A trace of 2 GB was to run on a host of 4 GB, and start in under 30 s on 32 cores. Reading took [three to four times a file's size](memory.md#reading-the-file) on one core. The text went into `job.json` and to every host,
and each entry that named a file compiled it again. A Chakra trace took 26 s and 1.8 GB for each gigabyte, in the host and again in its workers' template.

## Where the text is

| option | |
| --- | --- |
| compressed, in the job | Not built. A list of random messages would still take about 0.9 GB as base64, by estimate, in every host and in every run's folder. |
| the compiled form, in the job | Not built. It is about as large. |
| **its hash and its path, above 256 MiB** | Nothing is copied. The price is that every machine needs the file. Smaller traces travel as before. |

## What a host compiles and holds

The aim was that a host compiles only its own ranks. **It still compiles all of them.** Ranks move between hosts at any checkpoint, a list in the order of time must be parsed whole to find one rank's rows, and the account of a
stuck trace follows dependencies through every rank. Instead the tables are small, lie in the order of ranks, and above 64 MiB are in a file with no name. So only the pages that a host's workers touch need its memory.

In blocks of 128 rows, a column keeps its least value and the bytes in which its rows differ. An operation fell from over 50 bytes to under 20, and is still read in place. Each rank is compiled by itself, on any core.

- **Sorting flows by rank.** A list for each of 16,384 ranks missed the cache at every row: 28% of all time, on the one thread that can't be shared. With 256 bins of neighbouring ranks, which are then sorted side by side,
  2 GB of CSV took 49 s of processor time in place of 63. Together with giving freed memory back, its peak fell from 2,230 to 1,624 MiB.
- **The dry run** is sequential, and only warns. Lists of flows need none, and a schedule of over 8 million operations gets none. A finished trace's account counts the operations that started, and no longer walks them.
- **Chakra's** files are decoded side by side, and only the nodes that communicate are linked in turn. A node has 24 bytes, since a rank's tasks that differ only in a time or a tag are kept once. Cycles are looked for
  only if the play that orders the collectives gets stuck. These were not timed one by one. A first version kept an empty slice of the shared bytes when nothing had a dependency, which freed them. A random scenario found that.

The next step is to compile a GOAL or Chakra rank when a worker first asks for it. That needs each rank's place in the file and its count of operations in the job, and a send's tag in its notice.
It would save hosts' processor time and little waiting, since the launcher reads the whole trace first in any case.

## Compiling through a file

Each of two hosts still peaked at 1.5 GB for a CSV file of 2.1. The peak was the compiling, which held all flows and then all tables, and not the run. Both now go to a file with no name once they pass 48 MiB, and the schedule is written from there.

| 80 million messages on two hosts, which share six busy cores and run the first twelfth; two runs each, in turn | a host's own memory, MB | with mapped files | seconds to the start |
| --- | --- | --- | --- |
| before | 1,492 and 1,468 | 1,484 | 35 and 46 |
| after | 117 and 116 | 447 and 427 | 39 and 34 |

Every host still parses the whole file. A trace of under 256 MiB is still held as text in each host's job, and Chakra's are still compiled in memory.

## A proof in place of the dry run

`llama-24k` ran 0.94 times as fast as in 0.1.0. Its dry run took 3.2 s for 1.2 million operations, since it goes from rank to rank in the order of time, and its job of 58 MB was printed five times and parsed once.

| option | |
| --- | --- |
| play it beside the run's start | Not built. Its warnings are part of `job.json`, and it can refuse a trace. |
| play it on all cores | Not built. Its lookahead is a picosecond. This trace has eight independent parts, but most have one. |
| let each rank run as far as it can | Not built. Two receives of one source and tag may race, so it would miss some deadlocks that are found now. |
| **prove that it finishes in any order, and otherwise play it** | Each receive gets the latest turn that it can have. The walk takes about 0.25 s of processor time, and every warning and refusal still comes from the dry run. |

There is no proof for wildcards, for a connection matrix, or where all ranks together work for over 20 hours. Those take as long as before.

The job's fingerprint and the hash of its text are now remembered, and its receipts come from the values in memory. By the profile, that saves about 0.4 s and the proof 2 s:
on two cores, the first microsecond took 2.2 s in place of 4.7, and 4.4 in 0.1.0. A sweep now compiles a trace once to compare its runs, where it did so about six times for each, unless it is Chakra's. That was not timed.

On 32 idle cores, in turn, the run to 738 µs took 5.0, 5.2 and 4.6 s, and 9.9, 8.3 and 8.4 in 0.1.0. That is 1.69 times, and the aim was 1.6. Most of what is left of the start is fresh pages, routing tables and parsing.

## Measured

`scripts/time-large-traces` gave these on 32 idle cores, in one run each, from the launch to the end of a run of 12 µs. Memory is that of all of a host's processes, with mapped pages, sampled up to ten times a second.

| 2 GB of | ranks | seconds | peak, MiB |
| --- | --- | --- | --- |
| GOAL | 4,096 | 7.5 | 933 |
| CSV, skewed, in the order of time | 16,384 | 14.7 | 2,023 |
| ns-3's flows | 16,384 | 9.7 | 1,785 |
| a connection matrix, with no triggers | 16,384 | 10.4 | 1,831 |
| Chakra | 2,048 | 18.5 | 1,230 |

So one host meets both aims. With `--hosts 4` on that machine, GOAL took 5.8 s, and the largest of the launcher's children had 129 MiB with its own descendants. Separate machines were not timed. Each compiles the trace after the launcher has, so they would take about twice as long.

### Earlier, on a crowded machine

One run each of the development build, to the first microseconds, on 16,384 endpoints. The 16 cores had a load of 50 to 180, so **the wall times say little, and none was taken on idle cores.** The first thread does all that is sequential and its share
of the rest, so its time is about what 32 idle cores would take. Memory is that of all processes together, with mapped pages.

| about 2 GB of | ranks | peak, MiB | processor time, s | of the first thread | wall, to the start |
| --- | --- | --- | --- | --- | --- |
| GOAL | 4,096 | 855 | 22 | 6 | 22 |
| GOAL | 64 | 1,388 | 32 | 11 | 38 |
| CSV, skewed, in the order of time | 16,384 | 1,635 | 53 | 15 | 61 |
| ns-3's flows | 16,384 | 1,349 | 37 | 11 | 39 |
| a connection matrix, with no triggers | 16,384 | 1,736 | 31 | 10 | 44 |
| Chakra, 18 million nodes | 2,048 | 1,135 | 70 | 27 | 143, and 36 in another run |

Chakra seemed to be at the limit. With the first file, the largest worker held 26 MiB on one host and 12 MiB on four, at 20 µs.

## SimAI's and ns-3's files

SimAI's `Workload.cc`, `Layer.cc`, `Sys.cc` and `MockNcclGroup.cc` were read, and not run. Of the 13 workloads that were tried from its repository, 12 are accepted. The other declares 839 layers and has 33.
Its packet simulation sets `pp` to 1, so a data group spans all stages. Here each stage has its own, as in the real job.

HPCC's own `flow.txt` declares 2 flows and lists 256, with notes below them. So the surplus is a warning. Switches are numbered among the nodes, so to take a node's number for a rank could have moved every flow in silence.
