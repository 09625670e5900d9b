# A run's id, and one authority

**The problem.** "etcd alone decides" had stopped being true. The run's own etcd never restarted a member, and was founded again from the hosts' records, so those were the real authority. The last commit was
the greatest of six sources, and a run had no identity, so a new run looked just like one whose record was out of sight ([L2](bugs/l2-three-old-disks.md)). Three open bugs were about the etcd's members.
With 256 hosts and a spare lost every 2.5 s, there were 30 checkpoints and no commit.

**The design** is on [the protocol's page](../docs/recovery.md). The epochs, the records and the handling of sick hosts are as they were.

## The hosts as the authority

What etcd gave was a memory that no old disk could roll back. A host's process is such a memory too, as in Viewstamped Replication without disks: a host votes once it has caught up since it started.
No second round of messages is needed, since *all* members record a commit, and a host lists its floor only after it has left its last epoch. So an older epoch has either had that host's record, or will never commit.
This depends on all members having begun the epoch before the authority is read. Otherwise one could list its disk, work elsewhere with a host that then loses its disk, and lend that host a floor that is too low.

## Ordering authorities without generations

Folders used to remember every hosts file, its last etcd, and which others that took over from, since generations could fork. Now each remembered authority has a time that is no earlier than any commit before it.
A later commit shows that it has been taken over from, and it is forgotten. A folder usually has one entry.

## Options

| question | options | chosen |
| --- | --- | --- |
| Is every change of authority explicit? | Always `--take-over`; or go on when all former machines are there; or only when the former authority can be read | The last. Editing a hosts file by hand, and going from one machine to several, must keep working. "All former machines" is unsound for a store, an etcd or a launcher, which may have gone on with others. |
| Does a launcher need a majority? | Never; always; until its first commit after a restart | "Until its first commit" at first, and then "always": see [below](#a-minority-under-a-launcher). With "never", its rolled-back disk alone takes a commit back that a slow majority made. A store and an etcd are trusted alone. |
| Does the id replace the check that a launcher's folder is no copy? | Yes; no | No. A backup has the same id, so `an_old_copy_of_a_launchers_folder_does_not_stand_in_for_its_hosts` would take a commit back. The id's file keeps that check. A copy draws a new id, and takes over by itself once all of the same hosts are up. |
| Do fresh copies of hosts' folders stand in for their machines? | Yes, unless something shows them to be old; no | No. It took three kinds of marks, and [was never sure](bugs/copied-folders-count-as-witnesses.md). `--take-over` says the same thing. |
| Is the id in each commit's record, and in each link's hello? | | No. It is beside the records, and in every status. Hosts that are started by hand meet before they know it. Records keep their format. |
| Does `--take-over` wait? | Not at all; for all hosts; for all or 30 s | The last. It is the way out when a machine is dead, and must not pass over one that is merely slow. |

## A minority under a launcher

At first a launcher that had caught up let any three machines commit. If its disk was then rolled back and none of the three answered, commits began again from an earlier one, with only one bad disk.
To a launcher that starts again, "eight hosts of eleven fell behind while three went on" looks just like "three did not survive the power cut". So one of these must go:

| what goes | what it costs |
| --- | --- |
| surviving the launcher's old disk | A promise. |
| starting again without dead hosts: the launcher hears so many that the rest could not have committed | That is all hosts but two, or all if two disks may be lost too. A run of a thousand machines would need `--take-over` at nearly every start, so users would always give it, and it would protect nobody. 0.1.0 needed 502. |
| **commits by a minority** | With most hosts lost, work and checkpoints go on, but no `commit` line comes until they return or their lines are removed. That is what 0.1.0 did. A store or an etcd lifts it. |

The last was chosen. It also removes the one case in which an epoch's quorum changed while it ran, and the simulated launcher no longer drops any line.

## Leases

Each epoch that lacked a host waited 0.2 s and five heartbeats from its own start, which is 2.8 s with 256 hosts, so a loss every 2.5 s stopped all commits. And a host that had just started allowed for leases
twelve times as long, which is 75 s with 1,000 hosts. Three changes, each of which removes one wait:

- A follower's lease is 0.5 s at any size. Heartbeats are further apart than that among many hosts, so one that has a line to print asks for an answer.
- The wait is for each absent host, from when its leader last heard it. Noticing its silence has used most of that up.
- A leader's lease is 6 s at most, and a host that has seen a commit no longer allows for leases that it may have forgotten.

The same churn now gives 31 checkpoints and 27 commits in 25 s, on a heavily loaded machine. A spare's loss still ends the epoch.

## Wrong guesses

- *A minority under a launcher that has not caught up can simply be refused its commits.* It then had "enough" hosts, admitted no spares, and never committed (seed 137 of the runs with spares). Now one function says whether a majority is needed, and admission, eviction and the view change all ask it.
- *Any later commit may make a leader forget an entry.* It forgot its own, drew a second id, and hosts that were away no longer counted as witnesses.
- *A launcher that has the id is the authority.* With an empty record and another hosts file it took a commit back that the old design had kept (seed 21 of the histories). It now waits.
- *A store under another name is another store.* Moving a folder then needed `--take-over`, though its id and its checkpoint were in plain sight. The id now counts in any part of the store.
- *Only a later commit need end a former authority.* A run that is past `--until` repeats its last commit, and then needed `--take-over` again.
- *Whoever calls a host's control socket with the secret is a new launcher.* So is each host that starts in the same folder. Those that it called then needed a majority for good. A caller now says which it is.

The changed draws of the simulation also showed an old bug: a leader that resigned for losing packets forgave only the hosts that it had heard again, and its successor evicted one of the rest.
Two more showed in one seed of 2,000 each. Under a launcher, an epoch that shut another out of etcd did not wait for its lease, and left it to the launcher to drop a late `resumed` line.
And two hosts of three, both with old disks, refused the run's own last commit as another run's, though they were too few to commit. They now wait for more.

## Tests

The tests of floors, old disks, histories and late lines were kept, with these changes. Where a store, an etcd or a launcher's folder is out of sight, they demand the wait even with all former machines there, and then commits after `--take-over`.
Tests that a minority announces nothing now start their hosts by hand. Two tests that were expected to fail describe a new run, and now say so. One, of launched hosts that are never up together, now passes.
The tests of etcd's members, their ports and their memory went with them. `scripts/weakened-rules` then missed three of its 52 rules, and each got a test.

**Checked independently,** by reading. Four ported tests were looser than before, and have been tightened since. The tests of old disks had left out commits by a minority.
`no_first_host_that_keeps_restarting…` runs all seeds again. The random faults that stopped etcd's members now restart hosts that were started by hand, since their memory is what took etcd's place.
The test of a damaged `authority.json` flips a bit in each of four fields. `scripts/weakened-rules` now counts the directed tests too.

Of the older scripts for fixed bugs, `idle-connections-to-etcd` and `stranger-takes-the-etcd-ports` have lost their subject, and pass. `flipped-bit-in-etcd-json` can't set its case up;
`bad_folders::a_flipped_bit_in_any_field_of_authority_json_is_named_and_moves_no_stop` is its copy.

## Room for machines that join and leave

Under an etcd, a store or a launcher, nothing that decides a commit depends on the list of hosts, but for a restarted launcher's quorum. Under the hosts, only that list votes, so a host that joins can be a member without a vote.
