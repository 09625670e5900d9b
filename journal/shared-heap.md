# One heap for a host's worker processes

Workers are processes, and any of them must be able to run any block. So a template process builds the model, maps one anonymous shared heap, and
forks them. Each allocates from a `dlmalloc` arena of its own, which grows by granules of 2 MiB. This entry is what a hostile reading of that design
found.

## Huge pages

The first version asked for a huge page for each granule with `MADV_COLLAPSE`, and never got one: `ShmemHugePages` stayed at 0. It skipped to an aligned
address within the mapping, but a huge page must be aligned in the kernel's file behind the mapping too. With the mapping itself aligned, 98% of a worker's
resident memory is in huge pages, although `shmem_enabled` is `never`.

The main job to 30 µs, on 8 cores of a busy shared machine, three times in turn:

| | core-seconds | workers' memory, MiB |
| --- | --- | --- |
| small pages | 52.5, 56.4, 61.4 | 1,770, 1,761, 1,765 |
| huge pages | 47.0, 52.5, 58.2 | 1,921, 1,951, 1,995 |

They save 5 to 10% of the time for 9 to 13% more memory, and were kept. An arena's first granule stays on small pages, so that 800 idle workers do not take 1.6 GiB.

## What else was wrong

| what happened | why | now |
| --- | --- | --- |
| A handler that hoards memory took 58 GiB under `ulimit -d 300000`. | The kernel leaves shared memory out of that limit. | Each arena keeps to the limit itself. |
| A run that resumed could lose its statistics. | A worker's ledger is a shard with no LPs, and the store gave such a shard to no reader. | It goes with the LP at which its range begins. |
| A thread that a handler starts would have freed shared memory into the system's allocator. | Only one thread had entered the heap. | The whole process enters it. |
| A host would wait for ever for a stopped template. | The watchdog began with the workers. | A template that is stopped for 2 s is killed, and the epoch starts again. |
| Too few file descriptors left zombies, and an error about the end of a file. | The host stopped listening to the template. | It adopts every worker, and then names `ulimit -n`. |
| A slow network could make the *sender* look starved of cores. | A worker that waited for room in the ring counted as awake. | It sleeps on its futex. |
| A handler could be taken for an endless loop while it waited for a stopped worker's arena. | The lock only yielded. | It backs off to sleeping. |
| A Slurm test hung, once. | The only line of progress came before `started` and was dropped, and a run on its leash told of no more. | It goes on telling. |
| `run.json` counted granules that were never touched. | | It counts resident pages, by `mincore`. |

The first and the Slurm test's hang were seen in tests. The rest were found by reading.

## What remains

- A stopped worker holds its host up only if it has a task or an arena's lock in hand, or when a checkpoint is cut. It is replaced after `--pause-limit` in any case.
- An arena never gives memory back within an epoch.
- `ulimit -v` now bounds all of a host's workers together, since each maps the whole heap.
- When the kernel kills a worker for lack of memory, that frees little until the host has killed the others.
- A program that turns off the `allocator` feature can only run sequentially.
