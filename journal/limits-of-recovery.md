# What no recovery can mend

Two promises are at stake: no line goes below an earlier commit, and commits go on without a person once enough machines are up.
Each argument gives a faulty history F and a sound history S. The processes that run get the same files, flags and messages in both, so they do the same in both. In S they must commit. In F that same line is below an earlier one.
A program can then keep one promise or the other, and not both.

| case | F | S | test that is expected to fail |
| --- | --- | --- | --- |
| Every record is lost | The run commits, all folders are emptied, and the command is given again | The command is given for the first time | `starts::a_commit_outlives_every_record_of_it` |
| A store or an etcd is restored | Hosts A miss the commits that B make. The authority goes back to when A left. A start, and B stay away | All lost power when A left, and B are dead | `starts::a_restored_store_takes_no_commit_back_though_…` |
| The launcher's disk and three more are rolled back | They go back to one moment, and the other machines that knew better stay away | All lost power at that moment, and those few are dead | `floors::a_commit_outlives_the_launchers_record_and_three_disks` |
| The launcher's disk is rolled back, and machines are dropped | A miss B's commits. The disk goes back to when A left. Only A are listed, and B don't answer | All lost power when A left. B are dead, and their lines are removed, as the guide says | `floors::a_commit_outlives_an_old_record_…` |
| Hosts started by hand have an old disk, and machines are dropped | Of five, 0 and 1 miss the commits of the rest. The disk of 2 goes back. Only 0 to 2 are listed, and 3 and 4 are down | All lost power at that moment. 3 and 4 are dead, and their lines are removed | `floors::a_commit_of_hosts_started_by_hand_outlives_…` |

Clocks don't tell them apart, since S may have been without power for any time. Waiting does not either: B may stay away for longer than any limit. `--take-over` is the user's word that the history is S.

**What could be told apart has been mended.** A listed machine that is only slow [gets 40 s](bugs/a-start-does-not-listen.md). A folder that was restored file by file [is known for a copy](bugs/old-copy-of-a-launchers-folder.md).
Dropped machines that the launcher's record names and that answer [are asked](bugs/former-machines-are-not-asked.md).

**What is a choice, and no proof.**

- In the last three rows another rule could survive one more lost disk, by waiting for one more machine. No rule that goes on without a dead machine survives them all, since that machine may hold the only record left.
  Hosts started by hand allow for no old disk once the file drops machines: the removed line is taken as the user's word, and they have no login by which to ask a machine on which nothing runs.
- If the last commit went to a store, the launcher does not ask dropped machines. They would matter only if the store had been rolled back too, and such runs often move because their machines are gone.
- Nor does it ask the nodes of a Slurm job unless it has a `--launch`, or ask from a copy of its folder, or while another launcher lives in that folder.
- A machine that was first listed after the launcher's disk was saved is in no record. One that the record names could tell of it, and does not.

## Late lines

A line is printed after a check, and a process can be stopped between the two for any time. The others can't tell that from its death, and must commit. When it wakes, its next instruction is the write. So no program that prints to a stream can rule out a late line.
Two starts that share no store, etcd or folder get no message from each other, so each is in a history in which it is the only one.

The other [cases](../docs/recovery.md#late-lines) are trades. To close the launcher's 2 s, every start that overtakes another would wait that long before its first commit, or a launcher would drop lines at each short stall.
A store that is always slow, or a launcher that is, could be refused its lines, and the run would then never commit. None of these was built. A slow etcd's case [is closed](bugs/slow-etcd-stops-commits.md), and a store's marks could name their leases in the same way.

## A host that first starts after the end

In a shared folder such a host finds the result, and with a store it computes that from the last checkpoint. An etcd could tell it that the run is over, and does not, but has no room for the files.
The rest holds for a run with none of these. The host's disk is empty, and no peer runs. That is also what a host sees which starts before the others, or behind a firewall. It can't learn of a result that no process is left to tell of.
It could compute the whole run alone, but so would every host whose ports are closed. So it exits after 120 s, and names both causes.
