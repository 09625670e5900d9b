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

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Where the id is kept

The leader deals with each kind through [one trait](../crates/recovery/src/authority/interface.rs).
At its first start a run draws an id, and takes the first of [the authorities](../docs/recovery.md#the-authority) that it has. The authority keeps the id, and so does each host, in `hosts/<i>/authority.json`. A launcher keeps the same in `launcher/authority.json`.

Any record in sight counts, beside the authority's: no `commit` or `resumed` line is below one in `DIR/launcher`, in any folder of `DIR/hosts` on a member's disk, or in the store.

### Catching up

An old disk looks like a good one, so whatever has just read its disk must *catch up* before it is trusted:

- **A host started by hand** catches up by working in an epoch that has read the authority. To read it takes so many hosts that have caught up that the rest could not have committed.
  Failing that, as at the first start and after a power cut, it takes the disks of all listed hosts. They need not be up together.
- **A launcher that is started again** must hear most of the hosts before its first commit. If those have restarted too, it must hear half of them, and as many more as could lose their records with two disks. That is the hosts of the two machines that run the most.
  Any majority that has recorded a commit then has three machines among those that are heard.
- **A host that a launcher starts** catches up by being told the last commit, once that launcher has caught up itself.

Any authority may also have been rolled back, or be new to the run. So **each start listens** until all listed hosts have answered, or for 40 s, before its first `commit` or `resumed` line.
It then names those that it never heard. Work and checkpoints go on meanwhile.

### When a run goes on under another authority

A run whose disks remember an id must read that id's authority before it announces anything under another.

| the run had | it goes on by itself if |
| --- | --- |
| an etcd | it still has that one, under the same `--run-name`, and the id is there |
| a store | it still has that one, and the id is there. Under another default name, as after a move or a copy, it copies the former's checkpoint, and the two names have one last commit. A new `--run-name` makes it a new run, which only copies the checkpoint |
| a launcher | that launcher's folder is on the new launcher's disk, or on a listed machine's. A copy, or a backup however often it is restored, may be old, so it counts only under the same hosts file, once all hosts are up. On other machines, or with no `--hosts`, it needs `--take-over` |
| hosts started by hand | the folders of most of those hosts, or of the half that has the first line, are in the DIRs of hosts that are listed and running. If they could not have committed by themselves, all listed hosts must be up too. A copy of a host's folder does not count |
| one machine | that machine is listed |

With `--take-over`, the next commit uses the flag up, even if it only repeats the last one. A store or an etcd that is emptied while most of the hosts keep running just gets a new id.

### Names, and etcd

`--etcd URL,...` names the site's etcd. Each host takes its credentials from the variables that `etcdctl` uses: `ETCDCTL_CACERT`, `ETCDCTL_CERT` and `ETCDCTL_KEY`, and
`ETCDCTL_USER` (`NAME:PASSWORD`, or the name alone with `ETCDCTL_PASSWORD`). An empty variable counts as unset. That user must be allowed to read and write under `/warpsim/`.
If every member refuses the credentials of a host that has just started, or has a certificate that it can't trust, the host exits with status 2, and so does a sequential run. A launcher does once that has happened to most of its hosts, or to eight, before its first commit. Later refusals are waited out.

The run has one small key there, `/warpsim/<the scenario's fingerprint>/<name>/<the build's hash>`, so it finds its last commit on any hosts. `warpsim run` takes the full path of DIR for the name.
Hosts that are started by hand may each have another DIR, so their name is empty. Two starts with one name are one run. Give `--run-name NAME` to keep two runs of one scenario apart, there and in a store, or to keep the name when DIR moves. A run that has begun needs [`--take-over`](../docs/recovery.md#taking-over) to get another name in etcd.
A run takes its ids along to each new default name, there and in a store, and names that share an id have one last commit. So **a copy of DIR is the same run** as its original, unless it is given a `--run-name`: neither starts below the other's last commit. Two that run at once heed each other only as an epoch begins.
The key stays when the run ends. A run that starts afresh under the same name prints `recomputing`, and announces nothing until it has passed that key's commit.

A run that is already at or past its `--until` takes its last commit again, by the same steps, prints that line and stops. `--sequential` likewise goes on to the last commit that DIR has a record of.
If only the store or the site's etcd knows of a commit past `--until`, and no DIR does, that may be an earlier run's of the same name. The command is then refused with status 2, once most hosts are there.
A guest, or a machine that comes after the launcher's first commit, is kept out if its folder is past `--until`.

### Leases in full

A host may be paused just before it prints, while the others commit more. So a line with a time is printed only under a *lease*, and a later commit waits for the leases of those who are not heard.
No lease grows with the number of hosts. No two clocks are compared.

| who prints | needs | for |
| --- | --- | --- |
| a follower that was started by hand | its leader's answer to a message of its own | 0.5 s and a round trip from sending that |
| a leader | the answers of most hosts, or of all its members | 1 s or less; up to 6 s once timeouts have stretched |
| … with `--etcd` | also etcd's word that its epoch is still the last | 1 s, and the time of a slow answer, once etcd has noted that the next epoch must wait as long |
| … with `--store` | also the store's word that no later time is marked there | 1 s |

A line that has not found room in the output within 0.2 s of that check is decided afresh. A commit waits until every member has printed the last, and a host that has been unable to print for 5 s skips lines.

A launcher drops any line below its record. With `--store` or `--etcd`, another start of the run may overtake its hosts, so it also drops lines that have been held up for 2 s, and those of a new link until a round trip has shown that it has no backlog.
Of two starts with one name, the one that is behind prints no commits while the other keeps ahead. Give `--run-name` to make them two runs.

A line can still be late in these ways:

- Its host is stopped between the last check and the write. No program can close that gap.
- Another start has overtaken it, while a launcher or its link was held up for less than 2 s, or a follower between the end at `--until` and its last line.
- Its launcher reads the line at `--until` late, starts the host again to confirm it, and is about as late a second time.
- The store takes long over every answer. The lease then grows by that time, so that lines still come, and the other start's wait does not.
- The two starts have no store or etcd in common, and the former's hosts were only paused.
