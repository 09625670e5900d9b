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

## Measured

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

Chakra is at the limit. With the first file, the largest worker held 26 MiB on one host and 12 MiB on four, at 20 µs.

## SimAI's and ns-3's files

SimAI's `Workload.cc`, `Layer.cc`, `Sys.cc` and `MockNcclGroup.cc` were read, and not run. Of the 13 workloads that were tried from its repository, 12 are accepted. The other declares 839 layers and has 33.
Its packet simulation sets `pp` to 1, so a data group spans all stages. Here each stage has its own, as in the real job.

HPCC's own `flow.txt` declares 2 flows and lists 256, with notes below them. So the surplus is a warning. Switches are numbered among the nodes, so to take a node's number for a rank could have moved every flow in silence.
