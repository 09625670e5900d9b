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

The last two of these have since been mended: see [places](places.md).

- The five authorities still share no trait, a host has no single record of its state, and `--sequential` commits by a path of its own.
- A launcher's id still rests on when its files were made, and a host's folder on its inode.
- A machine that did not answer as the run left it has no note.
- A former machine whose number a later one has taken is asked under another `{index}`.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Starting hosts

For each host the launcher fills in `{host}` and `{index}` in the `--launch` template, and runs that with
`/path/to/warpsim host - --hosts - --index I` after it. The program must be at the same path on every machine; one with spaces is tried both quoted for a shell and plain. The command must pass
standard input and output on, because the scenario, the flags and the secret go in that way, and progress, the result and the tables come back.

A host that dies is started again. The hosts outlive the launcher, and a launch with the same flags attaches to them. A launch with other flags, with another hosts file than the last one began with, or from a copy of DIR,
stops the hosts on the machines that it lists, and resumes from their last checkpoint. If a host does not answer the order to stop, the launcher logs in again to stop it, and names any that it can't reach.
A host ignores one launcher's orders while a later one is attached. The hosts of `--hosts H` are the launcher's children, and die with it.

The launcher of a hosts file syncs each commit's record in `DIR/launcher` before it prints the line, and no later launch or run in DIR goes below that. While its disk is full or hangs, it
prints no `commit` line, and says so.

When the run stops at a signal or at `--until`, the launcher copies the last commit's checkpoint into `DIR/launcher`, unless there is a `--store` or the hosts share DIR. So the next launch may be on fewer machines, or on others.
A second Ctrl-C skips the copy. It is removed at the next commit.

### Former machines

The launcher writes each machine down before it starts a host there, and strikes it out only after a commit without it. If a launch leaves out any machine of that list, it first logs in to all of them. It stops the hosts that a killed launcher has left there, and copies their latest checkpoint unless the machines that stay have it.
Each of them gets a note of where the run has gone, and so does a host that leaves. So a launcher whose disk has been rolled back asks the later machines too. Those get 40 s, and any that never answer are named.
If another start has taken those machines over, its hosts keep running, and no line is printed below its last commit.
A run on the launcher's machine alone asks them too, even a sequential one, unless DIR has the last commit's checkpoint and the folders of all hosts that made it. A run with no `--launch` of its own uses the last launch's, which is kept in a file of `DIR/launcher` that only you can read.
The machines get 5 s to answer, or 40 s if three or all of them are left out, and are sent neither the scenario nor the secret. A login that fails is tried again while that checkpoint is lacking.

If that commit went to a `--store`, they get 5 s and a note, and their hosts are left running. A copy of DIR stops no host either, and asks only by a `--launch` of its own.
Nobody is asked while another launcher runs in DIR. Nor can a Slurm job reach the nodes of an earlier one. If the last commit's files may then be out of reach,
the run names the machines that have them, and computes that work again. It leaves those files alone.

### Giving up

The launcher gives up, with exit status 1, if:

- most hosts can't be started at the launch: their commands fail three times, or they report errors for a minute;
- most hosts crash or run out of memory three times, or keep failing for 15 minutes, with no commit between. A host that runs for over three minutes each time gets six tries;
- one leader after another keeps failing in that way, as when no disk has room for the tables;
- the last host that is up gives up;
- one host has given up, and no other has been up for 30 s; or
- no host has stayed up for 15 minutes.

Until then every host is started again, whatever has ended it. One that keeps failing, on a full disk say, waits longer each time, up to 30 s. If the launcher's own disk
is full, it fetches the result again. If nothing is shown for 5 s, it says which hosts are silent. A command that is silent for 40 s, or logs in for two minutes, is started afresh. One that asks
a question on the terminal, as `ssh` does about a new machine's key, has failed. After [a signal](slurm.md#the-rules-in-full) it gives up only when the 60 s are over.
