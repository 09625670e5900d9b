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

## Each rule by itself

`scripts/weakened-rules keeper` takes each rule out in turn, and a test in [`keeper.rs`](../crates/recovery/tests/simulation/keeper.rs) fails for each.
