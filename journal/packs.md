# Packs of pieces

## The problem

Each checkpoint leaves a piece of rows on three disks. When a disk is lost its pieces must be copied before the next commit, and each took a TLS handshake and a sync. So the pause grew with the run's age, though 6,000 pieces held only 3 MB.

| seconds without a commit after a lost disk, six hosts | 1,000 pieces | 6,000 |
| --- | --- | --- |
| `763513f2` | 4.3 | 19 |
| with [the keeper](keeper.md) | 1.4 | 8.3 |
| with packs | 0.7, 0.7 | 0.7 |

Each figure is one run on a busy machine. The first row is from an earlier day.

## Options

| | |
| --- | --- |
| Commit before the rows have three copies again. | It is the only way for age to cost nothing at any size. But a commit would then not survive two more lost disks. |
| Merge pieces into larger ones that records name. | Every holder, every kept record and any rival leader would have to agree on the merge. |
| Send many pieces on one link, and sync the file system once. | That syncs other users' files too, and still makes a file for each. |
| **Put many pieces in one file, below the store's interface.** | Chosen. The protocol, records, `verify` and what-ifs still see pieces. Each disk merges when it likes, and a copy is simply a new pack. |

A pack may mix epochs and hosts, so its pieces are named in its header and not in its name. Otherwise a run that fails often, whose logs are all short, would merge nothing.

The pieces' own files go one pass later, 10 s after their pack was synced. A listing of a folder is not atomic, and could otherwise miss both. That needs no lock, and holds for other processes too.

The quick way is never relied on. Whatever it does not bring is fetched piece by piece as before, with all the handling of hung and damaged files. The leader collects the tables' rows in the same way.

**What is left.** Bytes must still be copied before the next commit: a disk with 10 GB of rows takes as long as the network does. A `--store` has no packs, since it needs no repair.

## A pack that hangs

A listing reads each new pack's header, and that read had no deadline. Checked independently, one pack that hung on a disk that answered all else stopped every commit after a restart, where a hung piece cost 21 s.
A listing now does without such a pack once the disk has answered 15 probes, and its pieces are copied again. A plain time limit would have taken every pack for empty whenever the whole disk paused.
That first mend missed a launcher's hosts, which list their disks before anything probes them. A disk that has never been probed gets 30 s, and the launched run then commits after 46 s. If such a disk pauses for longer as a whole, a sound pack is passed over, which can cost work.

That was a second deadline, beside the one for all other files. The store now owns that one, and a header has it too: 30 answers, or 30 s where nobody probes. The notice names the pack.
It costs 15 s more for a hung pack. Eight headers are read at once, so that several hung packs still fit in the minute that a listing has.
