# What remains wrong with folders, locks and secrets

These come from the project's own records. Each was reproduced. One is fixed, and the others are expected failures in `folders/known_limits.rs`.

## A launch in a copy of hard links stopped the original's hosts (fixed)

`cp -al` links a live host's control socket too. A launch in the copy has another secret, so it told that host to make room.
A socket that has a second name, in a host's folder that is a copy, is no longer called. The test is `a_launch_in_a_copy_of_hard_links_leaves_the_originals_hosts_alone`, and it costs one `lstat`.

The copy also has the original's lock files, so it is refused as busy until the original ends. That loses nothing. Replacing a lock's file while it is held was not attempted:
two hosts of the copy could each remove the other's new file, and both would then hold a lock.

## A result without a table (no fix is possible with these files)

A table is removed after the run's last look, and the run is killed after it renames `result.json` and before it puts the table back. No system call renames one file on condition that another exists,
so some instant lies between the last look and the rename. The folder is then byte for byte what it would be had the table been removed an instant after the rename, which no program can prevent. `verify` reports it.
The other case on record, of a folder that is replaced and claimed in that instant, was not tried again.

## A second run where there are no locks (no fix keeps the other promises)

From another machine or PID namespace, a run can see only the folder. A run that is paused and one that was killed leave the same files for any length of time. To refuse both would stop a killed run
from resuming, so both are let in. A heartbeat would refuse a rival while the first run is awake. That narrows the case without closing it, and was not built.

## A guessable secret that looks random (no fix is possible)

The hash of a word is as likely an output of `openssl rand` as any other text. Whether a secret can be guessed depends on how it was made, which the text does not show. A list of known hashes would miss the next hash function or salt.

## Another user takes a user's folder in a store (not fixed)

Hosts must find their user's folder in a shared store without being told, so its name can be foreseen. The run is refused with status 2, and nothing is lost; `--store` can name a subfolder of the user's own.
Going on to another name is possible, and was not built. A folder of that name may be the run's own, with its commits, after a `chown`; to pass it over would put those out of reach without saying why.
What a user's `umask` or a folder above theirs lets others do is the system's rule, and no program's to change.
