# What remains wrong with folders, locks and secrets

[One owner of a run's folder](../run-folder.md) has replaced part of this.

These come from the project's own records. Each was reproduced. Those that are not fixed are expected failures in `folders/known_limits.rs`.

## A launch in a copy of hard links stopped the original's hosts (fixed)

`cp -al` links a live host's control socket too. A launch in the copy has another secret, so it told that host to make room.
A socket that has a second name, in a host's folder that is a copy, is no longer called. The test is `a_launch_in_a_copy_of_hard_links_leaves_the_originals_hosts_alone`, and it costs one `lstat`.

The copy also has the original's lock files, and was refused as busy. Now the bytes that a lock covers say which folder it is for, by that folder's inode (`store/src/lock/ranges.rs`). In a file that has several names,
another folder's lock counts as a reader's, and is passed by. The copy replaces the file only while it holds its own lock exclusively, so two of its hosts can't remove each other's.
Tests: `a_copy_of_hard_links_can_be_run_while_its_original_is` and `a_folder_that_is_linked_while_it_is_locked_has_a_lock_of_its_own`.

## A result without a table (fixed from the next command on)

A table is removed after the run's last look, and the run is killed after it renames `result.json` and before it puts the table back. No system call renames one file on condition that another exists,
so some instant lies between the last look and the rename, and a dead process mends nothing. But the next command took the run for finished, and the table stayed lost.

For that instant the files now have second names, in a hidden folder (`cluster/src/publishing/spare_links.rs`). The next `run`, `host` or `sweep` puts back what is missing and has its receipt, and removes those names.
So a table that is removed later stays removed, and frees its room. It costs about ten hard links for each verdict, and no sync. Without hard links the draft keeps copies, so each table is written twice there (`such_files_are_put_back_where_there_are_no_hard_links_too`). A reading of the code found that the table had stayed lost on such file systems.
The test is `files_that_are_removed_as_a_run_publishes_and_is_killed_are_put_back_by_the_next_command`. It replaced an expected failure that looked at the folder before any command had run, which no program could pass.
The other case on record, of a folder that is replaced and claimed in that instant, was not tried again.

## A second run where locks don't reach (fixed, unless the first is paused on another machine)

This entry used to say that a paused run and a killed one can't be told apart without `/proc`. That was wrong: their files are the same, but a paused process's kernel still accepts connections.
Where a lock is refused, or the mount's kind or options make it local, its holder at first listened on three ports of loopback, and noted them beside the lock. A rival that could connect to all three was refused.
With one port, any program that got it later would have kept the folder busy. A token in the answer would have let a rival in whenever the holder was paused, and so would a heartbeat.
Test: `without_locks_a_run_in_another_container_is_refused_until_the_first_is_killed`.

The first version listened on every address, for rivals on other machines. An independent test showed that this broke two promises: a run on one machine listens only on loopback, and a host only on its own address.
It was taken back. Two mounts of sshfs number their inodes separately, so there too a rival got in, taking the folder for a copy.

The ports are gone. The holder rewrites its note every second, and a rival watches that (`store/src/lock/heartbeat.rs`). A copy's note does not change, so inodes need not agree. For a paused holder, and to spare the wait after a kill, the holder also binds a name among its kernel's abstract sockets.
Tests: `without_locks_a_run_is_refused_though_it_cannot_reach_the_first`, and that of a paused run beside it. On such file systems it costs a thread and a synced write a second for each lock, and 6 s at the first start after a kill on another machine.
A holder that is paused for longer on another machine can't be told from a dead one by files alone. To refuse the rival would have each lost machine need a person, so it gets in, and two runs compute one result.

## A guessable secret that looks random (no fix is possible)

The hash of a word is as likely an output of `openssl rand` as any other text. Whether a secret can be guessed depends on how it was made, which the text does not show. A list of known hashes would miss the next hash function or salt.

## Another user takes a user's folder in a store (fixed)

Hosts must find their user's folder in a shared store without being told, so its name can be foreseen. The run was refused with status 2. It now takes the first of `NAME.1`, `NAME.2` and so on that is not another user's, and later finds it as the job's folder that it owns.
A folder that holds one of the user's own is still refused, since it may have the run's commits. After `chown -R` it counts as a store that is lost. Test: `another_user_cannot_keep_a_run_out_of_a_store_that_all_may_write_in`.
What a user's `umask` or a folder above theirs lets others do is the system's rule, and no program's to change.
