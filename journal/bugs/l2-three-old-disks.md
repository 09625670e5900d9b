# L2: three old or empty disks took a commit back

**How it showed.** Two of six hosts missed some commits. After a power cut they and three with old disks announced lower ones,
though the sixth had the last and was only slow to boot.

**Cause.** An old disk looks like a good one, so no quorum short of all hosts is safe against any number of them.

**Fix.** Hosts started by hand found an etcd, the first too, only once every listed host has listed its disk. The notice names a
host whose line may be removed. A launcher's hosts keep their quorum, and have its record as a floor (L4). What is left, and why
it can't be mended, is in [the protocol](../../docs/recovery.md#what-a-commit-survives).

**Test.** `floors::a_commit_holds_while_the_launcher_or_any_listed_disk_has_it` in the recovery simulation, whose storms now lose
half of the disks; `floors::hosts_started_by_hand_wait_for_the_one_disk_that_knows_the_last_commit` in the cluster suite.

**Cost.** By hand and with the run's own etcd, there is no `commit` line while a listed host stays away from a founding, and
`--until` exits with status 1. Work, checkpoints and the result go on. Two cluster tests that expected such commits now expect the
wait and then the commits, and a launcher's test demands what they did.

**Checked independently.** It held with three old disks, and with three empty ones.
