# L1: one old disk took a commit back where machines ran several hosts

**How it showed.** On five machines of four hosts each, a power cut and one old disk made `commit` lines start lower.

**Cause.** A new etcd took half of the hosts and two more, as if each host had a disk of its own. The simulation put two hosts on
a machine at most, and lost disks host by host.

**Fix.** A launcher's quorum allows for all the hosts of the two fullest machines (`Config::most_hosts_on`). Hosts started by hand
need everyone (L2). A run on one machine keeps the old count, since nothing outlives its one disk.

**Test.** `floors::a_commit_holds_while_the_launcher_or_any_listed_disk_has_it` in the recovery simulation.
`scripts/weakened-rules` shows that it catches "a new etcd counts hosts as disks".

**Cost.** Crowded runs need more hosts to found an etcd: all of them, on five equal machines or fewer.

**Checked independently.** It held with one old or empty disk of four hosts, and with two of two hosts each.
