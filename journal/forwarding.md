# Machines are written down first, and a run leaves a note where it has been

## The problem

Five sequences of faults lost committed work, or took a commit back, with every disk but one whole and answering.

| what happened | the cause |
| --- | --- |
| A launch on more machines ended before its first `commit` line. The next launch, on the former ones, computed from zero. | `machines.json` was written with a commit's record. But hosts commit and prune without their launcher. |
| A commit was on its way at SIGHUP. The launcher then forgot the machines that had it. | The new list was written with the next commit, which the old machines had made. |
| The launcher's disk was rolled back to before a move. | The machines that the run had left knew nothing of the later ones. |
| A folder was restored under its former name in a store. | Names shared their commits only if one was the empty name, and only for the first copy. |
| The same in an etcd, after `--take-over`. | Nothing led from the old key to the new. |

The first two are one mistake: a list that described the last *recorded* commit, where the last *made* one matters. In the other three the new place looked back,
and the old one learnt nothing.

## The rules

**Write a machine down before it is given anything, and strike it out only once a commit without it is recorded** (`crates/launcher/src/machine_list.rs`). The list is synced before any host
starts, and at each SIGHUP. A commit's machines are the members of the latest epoch that its announcer took part in. The recorder's thread strikes out the others, unless a machine has been
written down since the commit came.

**A machine that is left gets a note** (`forwarding.rs`), with the later machines and the last commit before the move. A launcher that has recorded no later commit than that follows it, through any number of
moves. One that has must know of the move, so a note is never removed. A host that finds a note which its launcher has not followed takes no part, and the launch begins again.

**Names that share an id have one last commit** (`crates/cluster/src/shared_ids.rs`), in a store and in an etcd alike. A run takes its ids along to each new default name: in a store before its first epoch,
and in an etcd in the same write as its first commit. A move to another file system can't be told from a copy, so a copy is the same run unless it has a `--run-name`.
That removed the rule about the empty name, and the record of which ids only copies remember.

## What was considered

| option | why not |
| --- | --- |
| Log in to all listed machines at each launch, to look for notes | A second login to every machine, for a case that is rare. The hosts read the note as they start. |
| Strike out by the epoch's number | `started` lines have no epoch, and two leaders' lines come in any order. |
| Remove a note when the run comes back | A launch that then dies before it commits has lost the note, and may be rolled back too. |
| Write a pointer under the old key in etcd | A folder remembers the old id, but not the old name. Listing one scenario's keys needs neither. |

## A wrong guess

A host that leaves at SIGHUP first took the later machines from the rosters that it reports to its launcher. It reports only those that its launcher lacks, so its note named the old machines.
`an_old_launcher_follows_the_run_…` found that. It now keeps the latest roster from either source.

An independent reading found four more. The machines that a note named got one login each, though they might be booting. A start that gained a store skipped the notes. A note that could not be written
failed a good hand-over. And a note had the launcher's last commit, though the machine might have a later one. All four are mended.

## What is left

- The five authorities still share no trait, a host has no single record of its state, and `--sequential` commits by a path of its own.
- A launcher's id still rests on when its files were made, and a host's folder on its inode.
- A machine that did not answer as the run left it has no note.
- A former machine whose number a later one has taken is asked under another `{index}`.
