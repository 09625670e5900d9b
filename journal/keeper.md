# One keeper of copies

This replaces the ways of copying and pruning in [rows](rows.md), [kept checkpoints that leave with a host](bugs/kept-checkpoints-leave-with-a-host.md) and
[a copied folder that shares its epochs](bugs/a-copied-folder-shares-its-epochs.md).

## The problem

At `763513f2`, five pieces of code made copies, and each had an event of its own.

| what | when | what it forgot |
| --- | --- | --- |
| the rows that an epoch inherits | as the epoch began | Racks that were named later. Ten commits after a SIGHUP, the loss of one rack of three sent a run back to zero. |
| the checkpoint that it began with | 2 s later, unless it had taken another | Epochs that end sooner. With a disk lost every 2 s, six hosts lost their last checkpoint after 70 s. |
| kept checkpoints | when a host was leaving | Disks that are lost with no warning. Three in turn, ten commits apart, destroyed five checkpoints. |
| the spares of a store's rows | as the epoch began | |
| rows that a store lacks | as the epoch began | |

Pruning had its event too: the recording of a checkpoint, which comes before its commit. While each epoch lived for one checkpoint, a disk had 16 to 19 after 15 commits.
That bug came from the fix of another. And the right to prune in a store was written on a disk, so a clone of the disk had it too. To tell clones apart we read serial numbers and network cards.

The simulation of the protocol saw none of this, since all the copying was outside the state machine.

## Options

| | for | against |
| --- | --- | --- |
| Add the missing events. | Few lines. | That is how the five came about. It can't be simulated. |
| Each host looks after its own files, by gossip. | It needs no leader. | Every host must learn what the others hold: a second membership protocol, whose messages grow with the square of the hosts. And a commit must know when its rows are safe. |
| Place each file by a hash of the roster. | No ledger at all. | An edit of the roster moves files that are sound, and spares would hold copies, so they could not come and go. |
| **The leader compares, and hosts fetch.** | It has every listing anyway, and it decides on commits. It is part of the state machine. | Nothing new is ordered while there is no epoch. |

These were weighed on paper, and only the last was built.

The keeper has one pure function, from listings and the hosts that are present to the copies that are lacking. It calls that whenever its inputs differ from last time's.
It keeps nothing that the next leader could not list, so a change of leader needs no hand-over.

- **Hosts fetch, and are not sent files.** A host that is leaving or evicted is in no epoch and takes no orders, but can be asked for a file.
- **A transfer belongs to the host.** One that outlives its epoch shows in a later listing. But it may be waiting for a dead peer, so the next order does not wait for it. One old batch runs beside the new one, for 30 s at most.
- **Each purpose has its own queue,** so a thousand kept checkpoints don't hold up the rows that a commit waits for. A batch has 40 transfers, which keeps a heartbeat under 10 kB.
- **Copies on spares count now.** They did not, since nobody noticed the loss of one. So each change of the working hosts copied rows again.
- **An epoch's own files are not in the ledger.** They go to its replicas, and it already ends when one of those is lost or the roster outgrows them. So the steady state costs nothing.

To merge old pieces, or to keep workers through epochs, the ledger needs one more kind of entry, and the orders stay as they are.

### What is not pruned

A fourth copy stays once its host is back. To remove it safely beside another leader takes a fixed order of holders, and every disk's notes for `verify` would have to follow.
A file gains a copy only while fewer than three of its holders are members, so it has at most three more copies than the most holders that were ever away at once.

## Pruning

What is wanted is now a state, which changes at a record and at a commit. Two more leaks showed once the simulation bounded each disk:

- Files of checkpoints that were cut short stayed until a later commit had passed their time. They go as the next epoch begins.
- Epochs that could not commit, as while etcd was down, each left two checkpoints. A host now remembers the latest time that it has recorded in an epoch which could commit. Nothing later on its disk can be a commit.

**A wrong guess:** that one more pruning is free. The first version pruned as each epoch began, and at each record and commit. In the simulation of seven hosts with disks that take 125 ms over each task, under pauses,
commits then stopped for over 10 s. A host now prunes only when that can remove something: once for each checkpoint, and once more at an epoch's first commit.

## The token

Nothing on a disk can tell a clone from its original. So the right to prune in a store is kept in memory: it names the epochs of this start, and passes from plan to plan.
A start also prunes what its first checkpoint had superseded in that checkpoint's own epoch. That checkpoint stays, since an original may need it. A clone that starts first looks like a restart, so no safe rule leaves less.

We considered putting a random token in the upper bits of each epoch's id. That needs no list, but leaves 40 bits to tell epochs apart, and two epochs with one id would mix their rows.

**A second wrong guess:** that "never the checkpoint that it resumed from" is the whole rule. Five reruns at one `--until` then left five checkpoints of one time. A start that stops where it began
writes an equal one, so it may remove those that it has listed. Two such starts can't remove each other's, since each lists before it writes.

## One test of safety

An independent test of 0.3.0 found hosts that "handed over" and took the only copies with them. The keeper made the copies, but three other pieces of code decided whether there were enough.
A hand-over asked "is a transfer from this host queued?", which is also "no" for a host whose disk nobody has listed, for copies that no member can be given, after three failed tries, and for all that a store hid.

| | for | against |
| --- | --- | --- |
| Add the missing conditions to the hand-over. | Few lines. | It asks about the keeper's work, and not about the copies. Each new reason to have no work is a new loss. |
| The leaver checks its own files with the others. | It knows its disk. | It does not know what must survive, or who else is leaving. |
| **One test of the ledger, [`safety.rs`](../crates/recovery/src/keeper/safety.rs).** | It is "no" until shown otherwise. Commits ask it too. | It takes time for each file, so it is made only when hosts change or a purpose's copies are done. |

The test takes the hosts to do without: none for a commit, and all that are leaving for a hand-over. What is wanted is the spread of the listed hosts that stay, whether or not they answer.
So one of three listed hosts may hand over to the other two at SIGTERM, but no host hands over to two while a third is merely away.
Pruning follows commits, and needs no question of its own: a host removes a copy only for a later checkpoint, which has a copy on every host of its side, or on three.

The plan no longer says where rows are. That was a second, older answer, which the end of a run went by.

**What a restart forgets.** A host knows which of its checkpoints could not be committed, and that was only in memory. The report proposed that the leader pass it on. That fails when all hosts restart, or there is one.
So the disk notes the time as it is pruned, and only while commits are held up. A lost or stale note costs room, or the last commit's files once two later checkpoints are whole, and never work.

**A file that is lost, and one that returns,** are one input: the listing is out of date. The epoch takes a checkpoint, and is then planned afresh. Ending it at once, as before, threw away the only sound copy of the state, which was in the workers.

**What the law found** beyond the reports: an edit may make a majority of hosts that have been cut off, and their leader then says `resumed` at an old time. The launcher drops that line.
It showed that such an epoch could also let a host go that has a later commit, so a hand-over waits until the epoch has passed every record that any listing names.

## Each rule by itself

`scripts/weakened-rules keeper` takes each rule out in turn, and a test in [`keeper.rs`](../crates/recovery/tests/simulation/keeper.rs) or [`hand_overs.rs`](../crates/recovery/tests/simulation/hand_overs.rs) is to fail for each.

## The rules in full

These are the present rules, in more detail than the manual gives.

### Taking a checkpoint

From time to time the workers save their state at one virtual time, and go on at once. Behind them:

1. Each host syncs its checkpoint file to its own disk and two other machines', or else to `--store`.
2. Every host of the epoch syncs the commit's record. Only the last two checkpoints are kept, and the last that is committed. Until an epoch commits, it also keeps the earlier ones that may have been committed. The others' records stay, for `warpsim verify`, but lose their lists of rows if those are long.
3. The run's [authority](../docs/recovery.md#the-authority) takes the commit.
4. The `commit` line is printed.

`--checkpoint-every` sets the interval. By default it is 100 times what a checkpoint costs, from 0.5 s up to a minute. On several hosts it begins at 13 times, and grows to five times the run's age at the
last checkpoint. Once those have had a failure or a move, it is 13 times, or a twentieth of the time since. The cost is measured: it is the time by which the whole run falls behind its usual pace, from the
request for a checkpoint until all its copies are stored and recorded, and at least a quarter of that time. Until it is known, the interval is 1 s (5 s on one machine).

Once the run has had failures, the interval is at most √(2 × that cost × the mean time between the last six failures). At that interval, checkpoints take
as much time as failures undo.

### The keeper of copies

An epoch sends its own files straight to their three machines. All older files are the *keeper's*, which works for the leader. It compares the disks' listings with the roster as it is now,
and has hosts fetch whatever lacks a copy. It does so at once, and again whenever a host comes or goes, or the roster changes. A transfer goes on though its epoch ends.

| what must survive | where | what waits for it |
| --- | --- | --- |
| the checkpoint that the epoch began with, until a later one is recorded | in `--store`, or else on three listed machines in two racks | nothing |
| the rows of tables | likewise | the next commit, and a host that is leaving |
| a spare of each piece of rows in `--store` | on one listed host that has room | the epoch's first commit, for 20 s at most, and a host that is leaving |
| kept checkpoints, with their records and rows | like the checkpoint | a host that is leaving, if it has one |

Copies count only on listed members, and a kept file only where its record and its mark are. A host that is leaving lists its disk, however late it comes. A copy that turns out to be spare, because its host has come back, stays until its checkpoint is pruned.

Each host prunes all but the last two checkpoints, the last commit's and the kept ones, also in any folder that it had under a former number. Files that were cut short go as the next epoch begins. Until an epoch commits, a host also keeps any earlier checkpoint that
may have been committed, as far as it knows. In a store, a start prunes [only its own](#in-a-store).

### Damaged files

Each host reads its pieces, records and checkpoint files again and again, at up to 8 MiB or 64 files a second, and checks them against their checksums. When it starts, it reads the
first 64 MiB of its pieces and records without a pause, and its first commit waits for that. A file that is damaged or can't be read is replaced with another member's copy.
The leader reads all in a `--store` at the same pace, and replaces them with the hosts' [spares](rows.md#the-rules-in-full) and records.

A host whose epoch lacks the last checkpoint looks once into the other hosts' folders on its disk that nobody is using, and takes hard links to their files.

A host that is sent a checkpoint's file first looks whether any of its pieces has vanished. Every 10 s it does so too, and looks for its files of the last checkpoint and of kept ones. The leader looks in the store. If a piece is gone, a new epoch copies it again. If another file is, the epoch first takes a checkpoint.

A file is damaged if two reads in a row say so. It is unreadable if it fails for 2.6 s while its folder can be listed, or in a bucket for 25 s while that answers listings and other reads; a refusal there has 2.6 s.
A host that fails to load a file from the store asks a second one, and is itself to blame if that can read it.

A file that can't be replaced is *passed over*: it stays, and is left out of listings. An unreadable piece first has one more pass. Every 2 s each is tried again, and that pause doubles whenever one returns for a second time.
A damaged checkpoint file goes when its checkpoint is pruned. A damaged piece or pack stays for good, and is named at each start. A damaged record stays until the host has synced one that is as late, since its name may be all
that is left of the last commit, and until its checkpoint has no file there. A launcher does the same with its own records.

### In a store

A file of over 64 MiB goes to S3 in parts. Files are removed one at a time, and the run says so if they can't be. A `--store` or an `--etcd` with credentials in its URL is refused.

Any number of runs may share a store. Each has its own part, `<the scenario's fingerprint>/<the build's hash>/<a hash of the run's name>`; the name is [explained elsewhere](run-ids.md#names-and-etcd).
In a folder, the first of those names ends with `-` and the user's number, and all three must be the user's own. A store that several users write in should be sticky, like `/tmp`.

- A run that starts copies the latest checkpoint, up to its `--until`, that another run of the same scenario and build has there, unless it has come as far itself. It skips no time at which it is to take a checkpoint of its own. Another scenario's or build's are never loaded, whatever their folders are called.
- Each start of a run removes only what it has written itself, and what the checkpoint that it resumed from had superseded. It removes none that `--keep-checkpoints` has kept. So **each start leaves one checkpoint behind**, or up to three if it was killed: DIR may be a clone or a copy, whose original still needs that one. A start lasts for as long as any of its hosts runs. Once the run is over, its part may be removed.
- Before a commit is recorded, the leader and a host on another machine both look for all its files in the store. A host that has not mounted the store is left out. It does not start on an empty mount point that `/etc/fstab` or a mount unit of systemd lists. A lone host's first start takes any other for an empty store.
