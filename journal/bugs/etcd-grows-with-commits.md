# etcd's members grew with every commit

A run no longer has an etcd of its own: [a run's id](../run-ids.md) has replaced that design.

**How it showed.** On three hosts, each member went from 9 to about 30 MiB in a run's first minute, and seemed to level off. It did not: a lone member that was given 60,000 writes went from 6 to 78 MiB (P88).

**Cause.** Go lets a heap double with garbage. And etcd holds its last 100,000 writes in memory, each about 1 KiB with its share of garbage. `--snapshot-count` lowers that only to 5,000.

**Fix.** A member runs with `GOGC=10` and `GOMAXPROCS=2`, and holds 200 to 400 writes. The second limit has no flag, so its settings are now in a file. After 16,000 commits its live heap was about 20 MiB.
Old revisions were already compacted every five minutes, so its database stops growing then.

**What is left.** Most of that heap is set aside at the start, and takes memory only as it is first used. So in ten minutes and 20,000 commits, members still crept from 10 MiB to between 14 and 16.
Many writes at once take one to 18. The cause seems to be the queues between peers, whose sizes are constants in etcd. Filling them at the start would only make a member large sooner.

**Test.** `etcd_log`, in the cluster suite. Without the fix, members grow by 9 and then 53 MiB, and with it by 2 and 6. What is left has an expected failure there.
22 of the harness's runs with faults of etcd also passed with a log of 2 writes.

**Cost.** A member collects garbage more often, on two cores at most. One that is new, or over 200 commits behind, is sent a snapshot. A new one votes at once, but may then serve no clients for 6 s.
etcd 3.4 does not document `SnapshotCatchUpEntries`, and 3.6 has another name for it. One that ignores it holds 5,000 writes, about 4 MiB.

**Checked independently.** With 3.4.23 and 3.5.1, paused followers and leaders and new members caught up while commits went on, also on an overloaded machine and in a folder with an odd name.
Both ports still want a certificate. 3.5.1 first needed [another fix](etcd-speaks-only-tls-1-2.md).
