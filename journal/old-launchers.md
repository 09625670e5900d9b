# A launcher's folder that is old

## The problem

Two sequences still took an announced commit back. Each got a test in [`former_machines.rs`](../crates/warpsim/tests/cluster/former_machines.rs), which failed.

1. The folder is put back by `cp -a` from before a move, and the run is started with no `--hosts`, with `--sequential`, or on machines that it never had.
2. The folder is from before the run gained or lost its `--store`, and the run has moved since.

Both came from exceptions to two rules that were right.

| the rule | its exceptions |
| --- | --- |
| Every folder remembers the run's authority, and a start that can't read that announces nothing. | A launcher's folder forgot it, if that was the folder itself. So a copy remembered nothing that it could miss. Only a listed host that remembered the original held it back. |
| A start asks the machines that it leaves out, and tells them where the run has gone. | Not if the last commit went to a store; not if a local run had since used one; not from a copy, which also threw the list away. |

The exceptions are gone. A store now only means that no number of machines has all copies of a file, so they get 5 s and no second login. A copy keeps the list, and asks by its own `--launch`.
It still runs no command from the list and stops no host. With `--take-over` it therefore gives up only what no machine that answers knows.

**What it costs.** A copy that is run on one machine needs `--take-over` once, as the manual always said. A launch with a store that leaves out a machine whose login hangs starts 5 s later.

## Why a copy is still told by its files' birth

The aim was that nothing should depend on an inode. That can't be had without giving something up. Take a folder whose former machines do not answer.

- If it is the original, it has the last commit and must go on by itself. Every Slurm job that is queued again on other nodes is in this state.
- If it is a backup, the run may have gone further, and it must stay silent.

The two have the same bytes. So either every such start needs `--take-over`, or backups take commits back, or something beside the bytes tells them apart. We kept the last.
It only ever adds caution: a disk that is rolled back whole keeps its inodes, and asking the machines covers that. The same holds for copies of hosts' folders. No serial number or network card is read.

## Not built

| | why not |
| --- | --- |
| One trait for the five authorities | Three of them differ only in a count of disks. An etcd and a store are used together, each with a lease of its own, so they are not alternatives behind one call. Neither bug was in that code. |
| One file for all of a host's notes | `machine`, `peers` and `uses-store` are written without a wait for the authority, and are read by `verify`. No bug has come from their being apart. |
| `--sequential` through the protocol's node | It already shares the check of what may be announced, and the note of a commit. Its way into a store and an etcd is still its own, in `sequential_services.rs`. |

## Four leaks

| leak | |
| --- | --- |
| Checkpoints under a machine's former host number | A host now prunes the folders that it has taken over by its own retention, and removes their half-written files. |
| A woken run wrote checkpoint files into its rival's folder. | It looks at its lock before each file, and not only before each record. The test of the fence now compares those files too, and failed without that. |
| A killed start leaves a checkpoint in a store. | It stays. [A clone looks like a restart](keeper.md#the-token), and each start is promised that no other prunes its last checkpoint. |
| A fourth copy | It stays, [and is bounded](keeper.md#what-is-not-pruned). Removing it would have every short absence of a host copy all its rows again. |
