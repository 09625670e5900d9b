# etcd: never restart a member, and keep it off the critical path

This is the first design. [Another has replaced it](one-authority.md).

**The problem.** A run that starts its own etcd must cope with members that come back with old or empty disks, with the loss of most
members for good, and with a restart on other machines altogether.

**The first plan** was to remove a returning member and add it again as a learner. That needs a working majority, so the last two cases need a
second mechanism, which founds a new cluster. But once there is one, it covers the first case too. So it is the only one, and learners were not built:

- A member always starts empty and dies with its host. No old disk ever votes.
- Three members go on as two. When fewer are left, or none answers for four seconds, a quorum of hosts founds a new etcd and enters the last
  commit that it knows. Every commit is synced by a majority of hosts before etcd sees it, so they do know.

etcd holds the epoch, its leader and members, and the list of commits. Its transaction shuts out a leader that has been replaced. Work does not wait for
it; only `commit` lines do. So its start costs a run nothing, and a site's etcd that is down costs only the announcements.

**The client** is three calls to etcd's JSON gateway, which needs no `protoc`. It has been run against 3.4.23 only.

**A surprise.** Three members that started together took 2.2 s to serve. The log showed two idle seconds: each asks the others whether the cluster exists,
and waits a second for any that listens but does not answer yet. A refused connection costs nothing, so members now start 80 ms apart.

**TLS** needs nothing handed out: every host derives the same certificate authority from the run's secret, and signs its own certificates, etcd's included.

**A gap in keeping ports.** With dozens of runs starting on one machine, a test once never saw the third member, though its run ended well. Its log was lost, so the
cause is inferred: a host let its two ports go up to half a second before etcd bound them, and another host could take them meanwhile. A host now holds the UDP
ports of the same numbers for as long as it lives, and others keep off those.
