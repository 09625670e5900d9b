# A shelf is a store

## The problem

A sweep's shelf was a third way to copy checkpoints, beside the keeper's and the launcher's. It had its own names and its own list, checked only lengths, and synced nothing.
Only a machine that was dealt a run looked there. Independent tests found [many ways](bugs/dealt-runs-lost-their-work.md) in which a dealt run lost its work.

## The rules

| rule | where |
| --- | --- |
| Each run's part of a shelf is a `Store`, with its files, checksums and syncs. | `remote/shelf.rs` |
| One function copies a checkpoint, between any two of a run's folder, a shelf here and a shelf elsewhere. It sends what the other lacks, the record last, and nothing unless it is later. | `remote/copying.rs` |
| A shelf keeps its two latest whole checkpoints, and removes no state that is later than those. Each upload has a draft of its own. | `Part::prune` |
| Whenever it is asked what it has, it reads up to 256 files or 32 MiB again, in turn. One that fails is left out, so that it is sent again. It stays, and is tried again. | `Part::stock` |
| A run starts from the latest of its folder, the sweep's shelf, its machine's shelf, the keepers, and the folders of hosts that share the sweep's disk. | `remote/leftovers.rs`, `Work::catch_up` |
| It waits a minute for a lost keeper that has its latest copy. If a later copy turns up, it starts again from that. One that its machine can't fetch goes through the sweep. | `dealing/copies.rs` |
| A study removes only what belongs to a run whose verdict it has, or to a search's trial that is over. Each trial has a name of its own. | `Session::greet` |
| A machine that leaves goes on calling until the sweep has heard the end of each of its runs, and offers its copies. A sweep that ends calls in the copies of its open runs. | `Machine::owed`, `Dealer::drop` |
| A keeper is known by its id, and a listed host's folder by the host's name. | `visit.rs`, `logins.rs` |

## Options that were not taken

None of these was built.

- **Checksums in the old list.** That mends one bug, and keeps a second format that no run can read.
- **The sweep's copies in the runs' own folders.** A start on one machine would then need no code. But machines need shelves all the same, and pruning would work among checkpoints that a user may have asked to keep.
- **Reading all rows at each copy.** The work would grow with the square of a run's length.
- **Holding an upload in memory.** A thousand machines that hand over at once would need a thousand checkpoints' worth.

A machine at first saved a damaged folder's checkpoint to its shelf, and then removed the folder. If reads failed for a while, that removed the only copy. It now removes all but `hosts`.
A run at first failed after any ten lost machines. One machine that kept dying would have failed sound runs in five seconds, so after three a run goes only to a machine that has been steady.

## What it costs

- Each file of a copy is synced, and a file of over 1 MiB is written twice. A shelf holds two states of a run, and not one. Neither was timed.
- A sweep with `--listen` lasts 3.5 s at least, so that machines which were waiting hear that it is over.
- The code grew. See the table.

| lines, without tests | before | after |
| --- | --- | --- |
| copying and keeping: `shelf.rs` and `copying.rs`, and now `visit.rs` | 266 | 480 |
| all of `study/src/remote` | 3,490 | 4,228 |

## What is left

- With more than 32 MiB of rows, damage is found only after several copies. If the run's machine is lost before that, and no other keeper has the file, the run starts from zero.
- A listed host that gets another name in the hosts file has another folder. Its runs go on from the copies that others have.
- The law of dealt sweeps, that each ends once faults do, has no seeded simulation of the whole board. `dealing/tests.rs` has its cases one by one, and `faults/dealt.py` tries real processes.

## Scripts and tests that were ported

Seven scripts of defects looked for the old shelf's files to set their cases up. [The ports](ports/one-shelf.diff) change only those paths. So did the helpers of `queue/joining.rs`, and two tests that name a listed host's folder.
