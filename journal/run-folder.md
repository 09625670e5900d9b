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

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Whose a folder is

A folder belongs to one scenario, with its input files, and to one build of the program. The `warpsim` program's build is a hash of its sources, so the copies
that cargo and pip make of one commit are the same build. A program [of your own](../docs/tutorial-extending.md) is known by its machine code. Stripping changes neither.

After you edit a model and rebuild, give another `--out`. `run`, `verify` and `explain` refuse another build's folder with status 2, and leave it untouched; `run` still shows what another release has finished.
A what-if of it starts from zero, and a sweep computes its runs afresh, beside the old ones. `report` reads any build's results, and says if its runs are of different ones.

A folder with files of your own can be used, unless one has a name that the command would write: then it is refused too. So is a run or a sweep
that would write over a file which you have since put there or edited. Move that file, and it goes on. Nor does it take such a file for its verdict.
It knows its own by `warpsim-receipts`. `report` and `explain` refuse a result that is another run's or was edited. A copy without receipts can still be verified, and with a warning reported on and explained, but `run` refuses it. If you remove
a folder whose hosts have outlived their launcher, they stop. Any other run takes the removal for a lost disk, and goes on: stop it first if you want to start afresh.
It locks the folder again at its next commit. If another run has begun there before that, it stops, and publishes nothing there.
What it commits or publishes there is kept. In such a folder, a later command whose `--until` is before that is refused with status 2.
So is a launch whose own folder has no commit, if its hosts' folders on other machines have a commit or a verdict past its `--until`.

A relative `--out` follows the working folder, so you may rename that, or a folder above it, while the run goes on. If the name has `..` in it and comes to lead elsewhere, or the working folder is removed, the run stops.
`--store`, and hosts that `--launch` or Slurm has started, keep to the full path that they began with.

A second run in a busy folder is refused. A copy of it is not busy, even one made with `cp -al`.
Locks are trusted on ext4, XFS, Btrfs, ZFS and other local file systems, on GPFS and Ceph, and on NFS and Lustre unless they are mounted to lock locally.
On any other, such as BeeGFS, SMB or FUSE, a run also rewrites a note beside its lock every second, and a run on another machine gets in after 6 s of silence.
If the first was only paused, it stops with status 1 when it wakes, and commits and publishes nothing more.

Outputs are written in a hidden draft and then renamed, with `result.json`, `diagnostic.json` or `partial.json` last. A file that is removed at that moment is put back.
If the run is killed just then, the next `run`, `host` or `sweep` does that, provided that the file system has hard links.

On a machine with other users:

- The folder must be yours (or root's), and so must the run's files in it. You may reach it through a link of your own, and not through another user's.
- No link among a run's files is followed. To keep checkpoints on another disk, link the whole folder, or use `--store`.
- If others may write in the folder, it is given the sticky bit, so that they can't swap its files. What your `umask` lets others write, they can
  change.
- Whoever can change a folder above yours can move yours. There a run or a sweep holds its folder open, so it writes nowhere else, and stops if that is moved.
- A run's own part of a `--store` must be yours too, and is held likewise. It resumes from no other user's checkpoints there.
- Locks are on hidden files. A user who can only read them, after `chmod -R a+r` say, can neither take nor block one.
- You may `report` on a colleague's folder, and with their build `verify` it, `explain` it or start what-ifs from it. Their links lead only to their own files.
  A [large trace](../docs/importing.md#large-traces) that their job names is refused if it is somebody else's private file, and is parsed only if it has the job's hash.

#### Replacing a run

`run --overwrite` replaces the run of another scenario or build, with its checkpoints and report. The scenario's own run is resumed as usual.

The old run waits in `DIR/warpsim-replaced` until the new one has its first commit or its verdict, so the disk needs room for both until then. If it has not, first remove the old run's `hosts` and `tables`.
A command that fails before that puts it back. Both runs stay if the command is killed, or stopped with a checkpoint that it could not commit. They also stay if it has checkpoints, and any machine may have worked on the new run before.
Give it again to go on. For the old run, give its command with `--overwrite`. If another build made that, or the new run's hosts may still be at work, move its folder out of `warpsim-replaced` instead.

It removes nothing of yours, and nothing from `--store`. It is refused, and removes nothing at all, if:

- that run may be going on;
- the folder is a sweep's, or that of one of its runs;
- you have edited an output, such as `report.html`, or added a file to `tables/`;
- the new run can't write in its `--store` or read its `--etcd`;
- most launched hosts can't start this build, or any that answers within 40 s would refuse: each first tries its own disk, the store, the etcd and the scenario's large files.

Launched hosts count as going on until a launcher has heard each of them end. To stop them, give that run's command again and press Ctrl-C.
If a machine is gone for good, remove the file that the refusal names.

The hosts that it launches do likewise on their own disks. One that can't be started until later replaces only the run that the launcher replaced, since any other may have begun after
your command. If it refuses its folder, give the command again.

#### After an upgrade

Results outlive an upgrade, from 0.1.0 on, even if this release would refuse their scenario. They open, and are never written, unless you give `run --overwrite`.
Checkpoints do not outlive their build. For this release's figures, or to add runs to a sweep, give another `--out`.

| another release has finished | the same command | another command in that folder |
| --- | --- | --- |
| a run | shows its result as `already_finished`, and warns that its model may differ. `--sequential` is refused, since a reference must compute its result | is refused |
| a search of `saturate` | shows its answer, with that warning | is refused |
| a sweep | shows its table, with that warning. The status is 1 if a run failed or was stopped. If one never began, use `report` | is refused |

A `report.html` from before 0.2.1 can't show whether it was edited. It is renamed to `earlier-report-HASH.html` when it would be replaced or removed.
