# A copy of a folder took the original's epochs for its own

*How files are copied and pruned has since been replaced by [one keeper of copies](../keeper.md).*

**How it showed.** Found by reading. It takes a `--store` and one name for both runs, which hosts that are started by hand have by default. The copy went on, and removed
the checkpoints of the original's last commit, which then had to compute all again to stop before the copy's time. And a copy that was made while its run went on
answered an `--until` with the original's later commit and status 0, where any other folder is refused.

**Cause.** A host notes on its disk the epochs that it joins, and [prunes](l8-runs-delete-each-others-checkpoints.md) and [owns](own-commit-taken-for-anothers.md) what those put in the store. The notes were copied too.

**Fix.** A host's folder has a note of its own inode. A host that finds another number there forgets the folder's epochs before it does anything else, and so does one that takes the folder over.
Without a store, or under another name, the two never shared anything: epochs are random, and each resumes in a new one.

**Test.** In the cluster suite: `stores::a_copy_of_a_folder_leaves_the_originals_last_checkpoint`, `a_copy_of_a_folder_does_not_answer_with_a_later_commit_of_the_original`.

**Cost.** Hosts' folders gain `inode`, at one write for each new folder. A folder that is moved to another file system, or whose file system does not keep inodes' numbers, looks like a copy: up to three checkpoints stay in
the store, at each start that finds a new number. A clone of a whole disk keeps the numbers, so give it another `--run-name`.
The checkpoints that stay are no bug. They take room, but lose no commit and change no result. Such a folder can't be told from a copy whose original still needs them, and to keep them is the only safe choice.

**Checked independently.** Folders that had a new inode at each start, were restored from a backup or were seen through FUSE lost no checkpoint and took no commit back. Two hosts that took over one copied folder
without locks could race to forget its epochs, which failed for the loser. That is mended: `hosts_may_race_to_forget_a_folders_claims`.

**Second fix.** A clone of a whole disk has its original's inodes, and pruned its checkpoints. A host with a store now notes the serial numbers of the disks under its folder, and forgets its epochs if it finds others.
The host's name was considered instead, but containers get a new one at each start, and would each have left checkpoints behind. Test: `folders/cloned_disks.rs`, on two images.

**Third fix.** Under btrfs the disk is now found by the mount table. A disk with no serial number is known by the fixed addresses of its machine's network cards, which a cloned virtual machine does not share; only root may read a machine's UUID.
The tests in `device.rs` use made-up tables, and no real clone of either kind was tried. Such a disk that moves to another machine leaves up to three checkpoints behind.

**What is left.** No disk is found under ZFS or overlayfs.
A clone that has all of that in common with its original is beyond any program, since it looks just like the original on being restarted, which must prune. All these clones still prune (`a_clone_that_nothing_tells_from_its_original`). No commit is lost by that. A checkpoint is pruned only once two later ones are whole in the same part of the store, and the original resumes from those.
It computes again only if it is given a new name and an earlier `--until`.

The litter after a lost disk is the same case the other way round (`a_run_that_has_lost_its_disk_leaves_only_two`). An empty folder under a name that the store knows is either that run or a second one on another machine.
If it pruned what it found, runs that share a store would not leave each other alone. Of the two promises, the one that protects data is kept.
That is a choice where more is known: a launcher's folder that has survived, or `--take-over`, could vouch for the old checkpoints. Neither is used for that.
