# A run changed the files that a copy of hard links shared with it

**How it showed.** Found by an independent check. A launch in a `cp -al` copy emptied the original's `launcher/seal`. The original then counted as a copy, and could not commit while one machine of six was down.
Hosts' logs grew in both folders, a sequential run wrote in both locks, and a run in one folder kept every run out of the other.

**Cause.** A seal that had been replaced was emptied, so that [no backup of hard links could bring it back](old-copy-of-a-launchers-folder.md). The other files were opened for writing as they were.

**Fix.** A seal names a *stamp*, an empty folder that is removed with it and that can't be linked. A log that has a second name is copied before its next line, and the probe is made anew.
Whoever finds a lock idle whose file has a second name removes that file, and whoever gets a lock checks that its file still has its name.

**Test.** `backups::no_run_changes_a_folder_of_hard_links_to_its_files` in the cluster suite, and one each in `seal.rs`, `log_file.rs` and `lock.rs`.

**Cost.** A launcher of a hosts file makes and removes one folder for each commit, and the seal has one more line. If empty folders are removed from `DIR/launcher`, it counts as a copy.
A copy that is made while the run is going on shares its locks and sockets until that run has ended, so a command there takes that run for its own folder's. It also shares the files of a running etcd member, which no later start reads, and the open logs of a sweep.
