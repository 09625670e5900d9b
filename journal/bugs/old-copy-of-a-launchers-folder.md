# An old copy of a launcher's folder took a commit back

**How it showed.** Found by reading, after [L2](l2-three-old-disks.md). One of six machines went down, and the run went on. `DIR/launcher` was then restored from a backup, and the run was launched on that machine
and two new ones. It announced 143 µs after 301 µs, though the five machines that knew better had lost nothing.

**Cause.** A launcher's record stands in for the machines that it has started. They knew its folder by the secret, which a copy has too.

**Fix.** The folder's name also depends on when the secret's file last changed (`Folder::launchers_name`). No copy keeps that time, whereas an inode's number is often used again. So a copy is a new folder,
and L2's rules apply. Its record is still a floor. The hosts' secret depends on that name, or a launcher could attach to hosts that credit its record to the original.

**Test.** `floors::an_old_copy_of_a_launchers_folder_does_not_stand_in_for_its_hosts`, in the cluster suite.

**Cost.** After DIR has been copied, restored or moved to another file system, or `chmod -R` has touched the secret, the next launch restarts any hosts that still run. With the run's own etcd and no `--store`,
it prints no `commit` line until every listed machine has come or lost its line, and enough of the former ones have been heard.

**What no program can mend.** A folder that goes back in time and keeps its secret's file, as when a disk is rolled back to a snapshot. It and the listed machine are then byte for byte those of a run
that never went further, and whose other machines are dead. `floors::a_commit_outlives_an_old_record_and_a_hosts_file_that_drops_its_machines` is expected to fail.
