# Tables larger than memory

*How files are copied and pruned has since been replaced by [one keeper of copies](keeper.md).*

## The problem

With `output.records`, rows stayed in each worker's ledger until the end. Every checkpoint wrote them all again, and the leader sorted them in
memory, read the finished files back, and sent them whole. The main job with `records = ["messages"]` has 28 million rows. At `47b31c8` it needed
6,027 MiB in all processes together, where a run without records now needs about 2,100, and its last checkpoint files took 1,198 MiB.

## The design

[The rules below](#the-rules-in-full) describe it. The aim was to ask as little as possible of the recovery protocol.

- **A host writes the pieces, and not a worker.** A piece for each worker and checkpoint would be 800 files to sync and copy where there are now 100.
  And workers go in lock step, so one that stopped to sort would stop all. A worker only hands over 256 KiB at a time.
- **A commit lists ranges of pieces.** A list of single files would grow by 72,000 entries an hour on 100 hosts. Each host numbers its pieces
  within an epoch, so the list grows only with the number of epochs.
- **Pieces are never removed.** A host that was paused, or is cut off, can't know which pieces some other epoch's commit lists. What a failure leaves
  behind is at most the rows of the work that it lost.
- **Lost copies must be made again before the next commit.** For checkpoint files that is not essential, since the next checkpoint is whole by itself. Rows are
  inherited, so a commit is only as durable as its oldest piece. For the same reason a host checks at each checkpoint that its pieces are still there.
- **The ledger counts the rows.** Whatever goes wrong with the files, a table with another count is not published.
- **The merge takes blocks, and not rows.** A heap of rows would use one core. Blocks of 1,024 rows are read in the order of their first rows, 64 MiB at a
  time, and sorted and encoded on all cores. More than 512 runs take several passes, so memory is bounded for any length.

The alternatives in these points were rejected by reasoning, and not built.

## Measurements

The main job, on a machine that was shared and loaded three to five times over, so wall times say little. Each pair ran side by side on the same 24 cores.
Memory is the peak of all processes' anonymous memory together, sampled every 50 ms.

| | memory without records | with | the host's processor time without | with | all processes' without | with |
| --- | --- | --- | --- | --- | --- | --- |
| 12 workers, a checkpoint every 5 s | 2,238 MiB | 2,515 MiB | 23 s | 43 s | 473 s | 487 s |
| 8 workers, no checkpoint | 1,204 MiB | 1,468 MiB | 2 s | 21 s | 405 s | 418 s |
| `--sequential`, before the faster sort below | 1,069 MiB | 1,292 MiB | | | 1,112 s | 1,186 s |

The parallel runs with records took 2% and 1% longer. Merging and writing the tables took 2.6 and 3.8 s after the workers had ended, against 0.4 s. On an idle machine the run
is much shorter, so that share will be larger. The pieces take 368 MiB, or 14 bytes a row, and the tables 332 MiB. `messages.parquet` is byte for byte that of `47b31c8`,
sequentially, on one host and on four.

Three earlier runs with records, on 16 workers and not side by side with one without, peaked at 2,323, 2,741 and 3,192 MiB, against 2,069 and 2,159. The largest was so
starved that it took 245 s, and so had several times as many checkpoints. We have not found how much of its excess was rows.

A wrong guess: sorting was expected to take 3 s of processor time. Comparing rows through pointers took half of the host's 57 s. With a copy of the first cell beside each
pointer, and an unstable sort, the host needs 21 s.

## What the fault harness said

`scripts/faults rows 1-16` first failed three runs of six hosts, since the last host ended without `result.json`. That is as documented: this load's tables take 3 MB, and
so go to only five hosts. The checker had assumed that all tables are small. It now applies the documented rule, which changes nothing for the other loads.

## Rows that need the length of the run

With no `output.measure.to`, the window ends at the last delivery, which no LP knows. So every link's row waited in a sorted set in the statistics, and one process merged those and recorded the rows.
Telling workers the last delivery before they finish would take another exchange at the end of every run. Packing the waiting rows would leave a second path for rows. Instead a row holds the time
for which its link was sending, and goes the usual way. `conclude` names the divisor, which is applied as the table is written (`Output::publish_as_shares`).

| the main job's network, one packet an endpoint, `--hosts 4`; one run each | launch to exit | largest process | over loopback |
| --- | --- | --- | --- |
| 8592cfd with no `to` | 1.68 s | 504 MiB | 37 MB |
| now with no `to` | 0.99 s | 227 MiB | 24 MB |
| now with a `to` | 0.84 s | 227 MiB | 25 MB |

The tables of links and endpoints were equal to those of 8592cfd there. In general a utilisation may differ in its last bit, since it is now rounded twice.

## What is left

Only a read finds a damaged piece. So damage may go unnoticed until the end, and if it has then reached every copy, the run is computed again from zero.
All pieces pass through the leader, whose network and disk set the pace of publishing on a large cluster.

## Rows written twice after a crash

Random scenario 180 failed once on a heavily loaded machine: after a crash, a table had 119 rows where the run had recorded 115. Two checkpoints had come close together. A host held back the rows of
a worker that was one checkpoint ahead of the others, but not of one that was two ahead, so the second checkpoint could take in later rows, which the resumed run wrote again. Each held batch now counts
the checkpoints before it. A unit test in `aggregator.rs` showed that order and failed first. The count of rows at publishing had kept the wrong table from being published.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

With `output.records`, a run may produce more rows than fit in memory. So checkpoints list rows, and do not contain them.
The older intervals of the time series go the same way, once a worker has 32 KiB of them: about a thousand. Their parts are added up while the table is written.

1. Workers hand their committed rows to their host. At 32 MiB, and at each checkpoint, the host sorts and compresses them into a
   *piece*, an immutable file that gets the same copies as a checkpoint file. With `--store`, its writer also keeps a spare in DIR, as long as eight times the size of its spares stays free. If the disks can't keep up, the workers wait.
2. A commit lists the pieces that came before it, including those of earlier epochs. It can be loaded only if each is somewhere.
3. [Lost copies are made again](keeper.md#the-keeper-of-copies) before the next commit. At each checkpoint, a host checks that its pieces are still on its disk, or the leader that all are in the store.
   Without a store, each host merges its pieces of up to 256 KiB into *packs* of 256, behind the run. Many such pieces are also copied as a pack.
4. At the end the leader fetches every piece and merges them on disk. It publishes a table only if it has as many rows as the run counted, and all that it reads back from its scratch files matches its checksums.
   The tables go to other hosts and to the launcher in chunks.

Pieces are never removed, not even the few that a failed epoch wrote after its last commit. Once the result is published, `DIR/hosts` may be removed.
