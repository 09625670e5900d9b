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

**What no program can mend.** Take six listed machines, of which M does not answer, and a launcher with no record, or an empty `--etcd`. Give `--until T`.

1. The run is new, and M is dead. The other five disks are empty.
2. The run has committed a time past T, and M is slow. Either it ran on M alone, or the launcher's record and all other disks that had it are lost. The five are empty too.

Every byte that the five and the launcher can read is the same in both, for as long as M stays silent, and it may do so for any time. In 1 they must print `commit` at T and exit
with 0, since a dead machine may cost only time. In 2 that line takes a commit back. No program does both. With old disks in place of empty ones, 1 is a run that
lost its power when those disks were new; the launcher's record may be as old, and look as good; if it is gone, 1 has lost the launcher's disk too. So a run must choose. Hosts that are started by hand with their own etcd have no other record, and wait.
A launcher and `--etcd` go on, since their record makes 2 rare, and waiting would let one dead machine in a hundred stop every commit of a new run.

Tests: `floors::a_new_run_stops_at_until_though_a_machine_is_dead` shows 1. `floors::a_commit_outlives_the_launchers_record_and_three_disks`, `floors::a_first_launch_keeps_…`
and `floors::a_first_start_with_the_sites_etcd_keeps_…` show 2, and are expected to fail.

**A fix that failed.** We had a launcher with no record, and an empty `--etcd`, wait for every listed host. Those three tests then keep their commits, but 1 fails,
and so do ten others in which a run must commit while a machine stays away. It would not help with an old record either. So it was taken out.

**Checked independently.** The proof holds for the three tests. It shows that a run must choose between two promises, and not that it has to choose as it does.
