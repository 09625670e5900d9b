# An old copy of a launcher's folder took a commit back

**How it showed.** Found by reading, after [L2](l2-three-old-disks.md). One of six machines went down, and the run went on. `DIR/launcher` was then restored from a backup, and the run was launched on that machine
and two new ones. It announced 143 µs after 301 µs, though the five machines that knew better had lost nothing.

**Cause.** A launcher's record stands in for the machines that it has started. They knew its folder by the secret, which a copy has too.

**Fix.** The folder's name also depends on its *seal* (`cluster/src/seal.rs`), a file that is made anew with each commit and says when it and the folder were made. No copy keeps those times. So a copy is a new folder,
and L2's rules apply. Its record is still a floor. The hosts' secret depends on that name, or a launcher could attach to hosts that credit its record to the original.

**A fix that failed.** The first went by the time at which the secret last changed. An independent check of it found that `rsync` puts a backup back without touching that file, so the commit still went back;
and that `touch`, `chgrp -R` or a backup of hard links made a sound folder count as a copy, which stopped commits while a machine was dead.

**Test.** `floors::an_old_copy_of_a_launchers_folder_does_not_stand_in_for_its_hosts`, in the cluster suite, and the two in `seal.rs`.

**Cost.** A launcher of a hosts file syncs one more small file for each commit. After DIR has been copied, restored or moved to another file system (or, on one that does not know when files were made, after the secret has been touched), the next launch restarts any hosts that still run. With the run's own etcd and no `--store`,
it prints no `commit` line until every listed machine has come or lost its line, and enough of the former ones have been heard.

**What no program can mend.** A folder that goes back in time and keeps its very files, as when a disk is rolled back to a snapshot. It and the listed machine are then byte for byte those of a run
that never went further, and whose other machines are dead. `floors::a_commit_outlives_an_old_record_and_a_hosts_file_that_drops_its_machines` is expected to fail.

**Checked independently.** Two rarer restores still left a valid seal: `rsync -u`, which skips the newer file, and the contents of a backup of hard links. So the seal now names the last record, and a superseded one [loses its stamp](hard-linked-copy-changes.md).
And a launcher whose disk was full could no longer attach, since it wrote the seal at each start. It now does so only if there is none.
