# A run's memory was not flat

**How it showed.** Between the second and the seventh eighth of a run on 4 workers, `corvane-19k` grew by 14% and `corvane-1k` by 11.5%. The target is 10% (P88).

**Cause.** Three things grew. The time series was blamed at first, but those runs have only 200 and 2,600 intervals.
1. glibc gave each of the host's threads a heap, whose end is never trimmed. The host grew as checkpoints passed through more of them: all of `corvane-1k`'s growth.
2. A block that moved to another worker left room in its old zone, which nothing else could use, while what did not fit in a full zone made the arena grow.
3. The time series was the only one with no bound. It was in each worker's ledger, and so in every checkpoint: with intervals of 1 ns, 18 MB became 97 in a run eight times as long.

**Fix.** A process has one heap, [unless it watches its own handlers](overflow-in-the-allocator.md). What does not fit in its zone goes to one that has room. The series is a `SeriesTable`: a worker hands each 32 KiB of older intervals over with the rows, and
keeps only their sum, which is all that `result.json` and `partial.json` need. The parts are added up while the table is written, and their size is checked against the ledger's. No result or table changes.
Those two runs now grow by 7% and 4% on an overloaded machine. Queues and lists still take a while to reach their capacity, and each arena keeps its peak, in steps of 2 MiB.

**What is left.** A very small model can still grow by over 10%. [etcd's members](etcd-grows-with-commits.md) creep up, and on `failing-link` three workers' arenas went from 38 to 44 MiB in ten minutes.

**Test.** `long_runs`, in the kernel suite; `the_room_that_a_block_leaves_in_its_zone_is_used_again`; and those in `crates/rows/src/series.rs`. `a_longer_run_takes_no_more_memory` keeps its limit of
10%, on a larger design: on `corvane-1k` one step of 2 MiB would have exceeded that. Its long run is sixteen times the short one, so that as small a leak shows. Its first version, with four workers and the default interval, did not always fail, and measured the second cause.

**Cost.** Pieces and ledgers have another format. A run with more than about a thousand intervals now has pieces, as one with `output.records` has, and so more files. If every copy of one is lost, it
starts again from before that. A host's threads share the allocator's lock. A model's own `Series`, `Keyed` and `Set` stay in memory, and so does the copy of the statistics that `--check-handlers` compares.

**Checked independently.** With intervals down to 1 ps, tables were those of the earlier build after `--until`, what-ifs, a store, sweeps, a deadlock and `--check-handlers`, and those of a sequential run under lost disks and
other faults. One heap made [a stack overflow hang](overflow-in-the-allocator.md), and etcd did not level off as was thought. No fuzzer reads pieces, in either format.
