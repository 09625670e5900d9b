# L4: a launcher ignored its own record

**How it showed.** Launched again on three other machines, a run announced commits from zero, though the launcher's folder had the
record of each.

**Cause.** The launcher printed a commit first and recorded it afterwards, for `verify` alone. It started with no last commit.

**Fix.** It syncs the record before it prints, on a thread of its own. It loads the last as a floor, drops lines below that, and
gives it to each host that it starts. Any host also reads `DIR/launcher`, so a plain `run` keeps to it too, and
the launcher reads `DIR/hosts` for what a plain `run` left there.

**Test.** `floors::a_launchers_record_outlives_every_hosts_disk_and_binds_a_plain_run_too` and
`floors::a_launcher_holds_back_the_commits_that_it_cannot_record` in the cluster suite.

**Cost.** Each `commit` line waits for one more sync. A full or hung disk at the launcher holds the lines back, with a notice, and
fails `--until` after 60 s. The launcher's first line to a host has one more field.

**Checked independently.** It held with every host's disk emptied, and through five launches on changing machines with a power cut after each.

**Two live launchers** in one DIR, on different machines, broke it: each read the record only as it started, so one printed 113 µs after the
other's 290 µs. A launcher now lists the record again just before each `commit` or `resumed` line, and drops the line if it is lower
(`floors::a_launcher_prints_no_line_below_those_of_another_that_came_after_it`). That costs a listing for each line. The instant between the
listing and the write is left, and if the listing fails or takes 5 s, the launcher goes by what it knew.

**Checked independently**, no line went back. But with 400,000 records, those listings left the launcher 67 commits behind. They now take at most a tenth
of its time (`a_long_record_is_not_listed_for_every_line`), so it can miss what another launcher has recorded within nine listings' time of its last look.

**A launcher that was behind** dropped its line at `--until`, but still wrote its `partial.json` over the other's later one, and exited with 0. It now lists the record once more
before it makes that file, and exits with status 1 if a later commit is there (`floors::an_overtaken_launcher_does_not_write_its_partial_result_over_a_later_one`). The time between that listing and the write is left, since those are two steps in any program. The earlier figures are still the sequential run's, and no record is lost.

**Checked independently**, by reading, and in random histories that empty any disks under a launcher. A host that had read the record and then hung broke it, which is [mended](l3-new-hosts-forget-commits.md).
