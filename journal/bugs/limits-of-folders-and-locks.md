# What remains wrong with folders, locks and secrets

These come from the project's own records. Each was reproduced. Those that are not fixed are expected failures in `folders/known_limits.rs`.

## A launch in a copy of hard links stopped the original's hosts (fixed)

`cp -al` links a live host's control socket too. A launch in the copy has another secret, so it told that host to make room.
A socket that has a second name, in a host's folder that is a copy, is no longer called. The test is `a_launch_in_a_copy_of_hard_links_leaves_the_originals_hosts_alone`, and it costs one `lstat`.

The copy also has the original's lock files, and was refused as busy. Now the bytes that a lock covers say which folder it is for, by that folder's inode (`store/src/lock/ranges.rs`). In a file that has several names,
another folder's lock counts as a reader's, and is passed by. The copy replaces the file only while it holds its own lock exclusively, so two of its hosts can't remove each other's.
Tests: `a_copy_of_hard_links_can_be_run_while_its_original_is` and `a_folder_that_is_linked_while_it_is_locked_has_a_lock_of_its_own`.

## A result without a table (no fix is possible with these files)

A table is removed after the run's last look, and the run is killed after it renames `result.json` and before it puts the table back. No system call renames one file on condition that another exists,
so some instant lies between the last look and the rename. The folder is then byte for byte what it would be had the table been removed an instant after the rename, which no program can prevent. `verify` reports it, and `--sequential` makes the table again.
Renaming a whole folder would be one step, but the tables could then be removed from that folder just before it. And whatever a run might check later, it is dead by then.
The other case on record, of a folder that is replaced and claimed in that instant, was not tried again.

## A second run where locks don't reach (fixed, if the machines can reach each other)

This entry used to say that a paused run and a killed one can't be told apart from another machine. That was wrong: their files are the same, but a paused process's kernel still accepts connections.
Where a lock is refused, or the mount's kind or options make it local, its holder now listens on three ports and leaves their addresses beside the lock (`store/src/lock/beacon.rs`). A rival that can connect to all three is refused.
With one port, any program that got it later would have kept the folder busy. A token in the answer would have let a rival in whenever the holder was paused, and so would a heartbeat.
Test: `without_locks_a_run_on_another_machine_is_refused_until_the_first_is_killed`.

It makes an exception to the promise that a run on one machine listens only on loopback: on such file systems it has three open ports, which read nothing. It also costs three threads there, a read of the mount table for each lock, and once 2 s for each address of a machine that is down. It needs the folder to have one inode number on both machines.
A holder that can't be reached is still taken for dead. It looks just like a machine that is lost, whose run must be allowed to resume.

## A guessable secret that looks random (no fix is possible)

The hash of a word is as likely an output of `openssl rand` as any other text. Whether a secret can be guessed depends on how it was made, which the text does not show. A list of known hashes would miss the next hash function or salt.

## Another user takes a user's folder in a store (not fixed)

Hosts must find their user's folder in a shared store without being told, so its name can be foreseen. The run is refused with status 2, and nothing is lost; `--store` can name a subfolder of the user's own.
Going on to another name is possible, and was not built. A folder of that name may be the run's own, with its commits, after a `chown`; to pass it over would put those out of reach without saying why.
What a user's `umask` or a folder above theirs lets others do is the system's rule, and no program's to change.
