# A commit on most hosts, and a leader that can be blamed

The run's own etcd, which this entry keeps, has been [replaced](run-ids.md).

**The problem.** `8592cfd` was checked independently, with hosts in network namespaces, and broke its promises in three ways.

- *One old disk took a commit back.* Any three hosts could commit, and etcd's members restarted from their disks after a power cut. Raft trusts those disks. The hosts' own
  records were meant to cover for them, but etcd's voters need not be among the hosts that hold a record.
- *A sick leader hung the run or ended it.* It was never blamed for a broken link or a crash, and its disk was waited for without end.
- *The site's etcd decided nothing.* Its key was a random name on the hosts' disks. Nor could it be used with authentication.

The simulation had missed all this because it lost one old disk at most, stopped a host and its etcd member together, and mended every fault before it checked for progress.
Six new random tests came first, and all failed on the old rules within 2,000 seeds ("Simulate old disks after a power cut, and hosts that are sick for good").

| the old rules, under | first failing seed |
| --- | --- |
| one lost disk; two | 23; 6 |
| a firewall; a hung disk; workers that crash; workers that are killed | 0 in each |

`scripts/weakened-rules` now puts each of those rules back in turn, and the random tests catch it.

## The rule, and what it costs

With the run's own etcd, a commit now needs its record on most hosts. Every member of an epoch already synced the record, side by side, so the rule is only that the epoch be a majority.
A commit sends no message that it did not send before.

| | before | now |
| --- | --- | --- |
| a rack with most of the hosts is lost | commits go on | the run finishes without `commit` lines, unless the site runs etcd |
| after a power cut, commits resume with | four of etcd's members, and two more than half of the hosts; or all five members; or four and a `--store` | two more than half of the hosts, among them three members' hosts |
| etcd's members have lost their disks | all hosts must be there | two more than half, as above |
| from restarting six hosts to the next commit, five tries | 1.2 to 1.3 s | 1.2 s |

Four hosts of five that return from a power cut still announce nothing, and now say why. That can't be mended: three of the five may have committed, with one of those still away and the
other two back with old disks, and the four would look just the same.

## The options

Only the last was built here.

| | for | against |
| --- | --- | --- |
| No etcd. The only thing to agree on is the highest commit, so majorities alone would do. | A prototype, which was not kept, was 1,170 lines shorter and passed 37 fault runs. The project's tests were not ported to it. | Fencing and ordering would be ours alone. We would rather leave them to a system that others have tested, and that sites already run. |
| Keep restarting members from their disks, once enough hosts are there. | The least change. | The restarted etcd can't be believed, so the hosts' records decide anyway. That is two ways to get an etcd, where one does. |
| Count only the hosts that have restarted as possibly old: `absent + min(restarted, 2) ≤ hosts / 2`. | One or two hosts fewer, if etcd stops while its hosts don't. | It needs a notion of having caught up, and gains nothing after a power cut, when all have restarted. |
| **Never restart a member. Found a new etcd from the records.** | No member votes with an old log, so a running etcd can always be believed. Stopped members, their restart, the floor that went with it and the exception for `--store` are gone. | etcd's own data are worth nothing after a power cut. With a `--store`, a restart needs more hosts than it did. |

This is [the first design](etcd.md) again in that one point. What is kept from the second is that a running etcd decides, and that its members are replaced through learners.

**Half of the old members' hosts must be among the founders,** or a paused leader could still get a commit into the old etcd, and print it late. Without that condition a large run could go on
committing after it had lost three members' machines for good. We chose the fencing.

**The members are named in the proposal,** and not once the hosts have agreed. So any leader can finish a founding, and a leader that is lost in that moment no longer stops commits until it is back.

The code grew all the same, by about 300 lines in `recovery` and 380 in `cluster`. Most of that is the gRPC client, the probes and the notices.

## Sick hosts

**A leader is blamed like any other host,** and resigns when it is quarantined. The count of failures travels in the heartbeats, or workers that crash everywhere would pass the lead round for ever.
A rule that one host's crashes never end a run was written, and weakening it changed nothing: quarantine gets there first. It was removed.

**One probe finds a hung disk.** A run waits for disks in at least eight places: listing, loading, serving a copy, storing, recording, collecting rows, publishing and fetching. Some of those rightly take minutes,
so a timeout on each would be wrong as well as tedious. Each host syncs one byte a second instead. A disk that takes that byte and hangs on something else is not found, though the run says whom it waits for.

**Related bugs** that were found on the way, and mended:

- A host with a hung disk kept the one that had the result from ever leaving, by saying that it was still fetching.
- A hundred killed workers on one host ended the run, and so a single machine that was short of memory could.
- A leader that alone could not reach etcd stopped all commits. Followers now try etcd when it is silent. Simply passing the lead on would have evicted a sound host at every real outage.
- A host that was out of file descriptors took its own good checkpoint file for damaged, and removed it.

## The site's etcd

**The key** must survive other hosts, other disks and a new secret, so it holds only the scenario's fingerprint and a name. A launcher's name is its DIR. Hosts that are started by hand may have a DIR each,
and get no name unless they are given one. Two runs of one scenario can then share a key by accident. That costs them time and `commit` lines, and the notice names the flag. A key that was lost by accident would cost a promise.

**The client is now gRPC.** etcd's JSON gateway refuses a certificate's user once authentication is on, whatever the client does. The seven calls are derived with `prost`, so the build still needs no `protoc`.
It has been run against etcd 3.4.23 only.
