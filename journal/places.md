# A run is known by its id, and a place by its machine, login and path

## The problem

Ten bugs lost committed work or took a commit back, and in each something was known by the wrong thing.

| what was known | by | what broke it |
| --- | --- | --- |
| where the checkpoints are | the machine's name | a renamed folder, a `--launch` with `{index}`, a folder that its machines no longer shared |
| the run, in etcd and for its marks in a store | the folder's path | a move, or a copy that ran beside its original |
| the job | the bytes of `job.json` | another path to a large trace |
| the launcher's own folder | a file's time of change | `chgrp` |
| the later of two starts | whose login arrived last | a slow login of a dead launcher |

## The rules

**A place is a machine, a path and a login** (`crates/launcher/src/place.rs`). The launcher's list and the notes hold places. Any place that a launch does not use is asked, by its own login and by the launch's, since either may have
stopped working. A login never leaves the launcher's folder: a note has only the machine, the path and the number. The latest whole checkpoint on the launcher's disk is always offered.

**A place that was struck out without its note is owed one** (`courier.rs`). Every launch tries again in the background, 64 logins at a time and ever less often. It finishes its first round before it exits, which is 5 s at most.

**Starts are numbered** (`starts.rs`), by a counter in the launcher's folder that also follows the clock. The running host decides who may stop it. It refuses an earlier start of its own launcher, and a recall from any other launcher.
That replaced the recall's test of the hosts' remembered authority, so hosts that a killed launcher has left are now stopped under a store too.
A launcher that is refused, and whose folder has given no later number, has had its disk rolled back. It draws a number above the host's.

**In etcd a run has one value, found by its id** (`crates/cluster/src/authority/etcd/names.rs`). A new name only points to it. So a folder and its copy share one epoch and one lease.
**In a store the marks are kept under the run's ids.** A start that finds itself passed looks for the other's checkpoint.

**A launcher stands in for a follower.** Under a store or an etcd it shows a line for at most a follower's lease, 0.5 s, and checks that again once the record is synced. A start that overtakes it has always waited that long before a commit.
It now also waits that long before its `resumed` line.

## What was considered

| option | why not |
| --- | --- |
| Move the hosts' folders to the new path | A copy must not take them from its original, and a move between file systems looks like a copy. |
| Ask a copy's former path in every case | The copy would take its original's commits for its floor, and `--until` in a copy would stop working. A copy that has its checkpoint, and whose original is still there, goes its own way. |
| Have a host ask its launcher whether it lives, in place of numbers | A host may load a large scenario between that answer and stopping the others. |
| Keep the launcher's 2 s, and have a rival wait 2 s longer | Every resumption on a store would print its first line after nearly 4 s. |
| Tell a restored backup from `chgrp`, where files have no times of birth, by inodes with random gaps | It takes dozens of operations for each commit, on just those file systems that are slow. A backup that gets all four of its former inodes is what a rolled-back disk is, and is handled as one. |

## A wrong guess

Shortening the launcher's allowance was taken to be enough. In two tries of three the first launcher still printed below the second start, whose `resumed` line had not waited at all.

## What it costs

A resumption from a store or an etcd prints `resumed` 0.5 s later. Its first commit comes no later than before. While a former machine hangs, a short launch takes up to 5 s longer.

## What is left

- An sshfs that is mounted again has other inodes, so the launcher's folder on it passes for a copy.
- A Slurm job can't log in to an earlier job's nodes. A copy of every checkpoint at the launcher would close that, and would send all of them through one machine.
- Lines that are late under a link or a disk that is always slow, or at `--until`.
