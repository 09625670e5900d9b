# One owner of a run's folder

## The problem

- **A run that had lost its lock went on.** Where locks don't reach other machines, a rival gets in after 6 s of silence. A run that had only been paused then woke, and printed commits far below the folder's last.
- **Any file system that was not on a list of bad ones was trusted.** BeeGFS keeps locks to one client by default, and no mount option shows it. So `--overwrite` on another machine removed a live run.
- **Nobody owned the folder.** Its rules lay in `store`, `cluster` and `command`, and twelve files called `rename`. A verdict, a copy of one and a partial result each had their own steps, over four kinds of hidden draft: one for each file, one for the tables, a turn, and spare links.

Both bugs were reproduced with a preloaded library that plays such a file system.

## The fence

Only a short list of file systems is trusted now (`lock/mounts.rs`). Every other lock has a heartbeat, and a process that can't leave its note does not get the lock, unless it can only read.

A rival removes the silent note before it reads anything. The holder looks for its note before it changes anything, **and again after it has recorded a commit**, before that is announced.
If the note is there then, the rival has yet to read the records, and will find this one. A look before the record alone would not do, since the pause may come just after it.
A process that has lost one lock stops altogether, so there is one function, `fence`, and the one `rename` calls it. Where locks are sound it costs a mutex. Elsewhere it opens one file for each lock.

A run takes the removal of its folder for a lost disk, and goes on. That removes the note too.

| to tell a rival from a removal | verdict |
| --- | --- |
| The note has gone, and the lock's file is still there a second later. | Chosen. A removal that takes longer between the two stops the run, which is safe. |
| The rival leaves a tombstone. | It is exact, but nobody could ever remove that of a holder that has died. |
| The rival replaces the lock's file. | Those who share the lock would lose it. |

**Wrong guesses.** Fencing the hosts seemed enough for `--hosts N`. But a sequential rival took only the folder's lock, and left the paused hosts theirs. It now takes those too.
The woken launcher then started its fenced hosts again, which took fresh locks and wrote a checkpoint. It now asks the fence before it starts one.

What remains is an instant: a process can be paused between its look and its next call. For a commit the second look covers that, and for outputs the rival's taking the draft away.

## One way to publish

| option | verdict |
| --- | --- |
| Each result in a fresh subfolder, published by renaming one link. `result.json` and `tables` are links through that. | Not built. It needs symbolic links, which SMB, FAT and buckets that are mounted often lack. `cp -r DIR/result.json`, `rsync -r` and an archive of chosen files would lose the figures. No link among a run's files is followed, which protects readers of a colleague's folder. |
| Exchange the whole folder for a new one. | Not built. The folder also holds live checkpoints, locks and the user's files, and may be a mount point or the working folder. |
| One draft folder for all of a publication, whose files are then renamed, the verdict last. | Chosen. The names stay plain files. |

So the commit is still one rename, that of the file which readers go by. The draft is the turn, since its lock is in it. It is the spare links, since it keeps a link to each file until the end. It is also what a new owner takes away.
A verdict, its copies, a partial result and a single file all go through `Draft::publish`, and so does putting a removed file back. Receipts are synced once for a publication, where they were synced for the tables and then for each file.

**A wrong guess:** that a file can always move from one folder to the next. Landlock forbids that, and a test that uses it for another purpose never got its result. There the files are copied.

The review that asked for this expected 1,800 lines to go. **None did.** It took receipts and set-aside folders for imitations of a commit, and they are not:

- Receipts tell warpsim's files from the user's edits, in folders that earlier releases wrote too. A fresh subfolder could be edited just as well.
- A run is set aside until its successor's first *checkpoint*, which has no result to publish.
- Most of the rest serves one promise: that a run survives the removal of its folder at any instant, and harms no run that begins there afresh.

To have far fewer lines, one of those promises must go. The last is the dearest.

## Earlier releases

Their results open, and are never written. Adding runs to an old sweep needed copies of its tables, rules for which rows might be dropped, and the adoption of its runs, and had had three bugs of lost rows.
Now its own command shows it, and any other is refused. `report` draws an old sweep beside a new one.

## Tables of over 2³² rows

Parquet numbers its groups in 16 signed bits, and ours had 2¹⁷ rows. A group now has a 32,768th of the rows if that is more, so all tables that could be written keep their bytes.
A series on disk has no count until its rows are made, so a huge one is written twice. Groups that double as the file grows would spare that, but take 16 times the memory at 2³⁵ rows.
The tests meet the real limit with groups of one row.

## Tests that were replaced

| was | now |
| --- | --- |
| The expected failure `without_locks_a_paused_run_keeps_one_on_another_machine_out` | Nothing can keep it out. `fence.rs` holds the first run to changing nothing. |
| The expected failures of a table that is removed as its writer is killed, and of a secret that is a word's hash | Both are impossible to meet, and the guides state them. |
| Nine tests of adding to an earlier release's sweep | `a_sweep_of_an_earlier_release_neither_gains_nor_loses_a_row` and the two after it |
