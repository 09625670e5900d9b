# An etcd that was left running took back the commits of a later hosts file

A run no longer has an etcd of its own: [a run's id](../run-ids.md) has replaced that design.

**How it showed.** In the simulation. Four of nine hosts, started by hand, were paused with three of etcd's five members. The other five were started again with the site's etcd,
and committed. Then the four woke, and two of the five, which had missed the last commits, were started as at first. They printed 140 ps after 15.19 ns.

**Cause.** Other hosts files were looked at only when the run's own etcd was founded. One that still had its quorum was taken for the latest, though a follower knew of a later one.

**Fix.** Such an etcd counts as lost (`former_hosts::have_replaced`). Nothing is announced by it, and the hosts found another, with the usual wait for the former machines.
That is not needed where the store or a launcher's record stands in for them.

**Test.** `an_etcd_that_was_left_running_takes_no_commit_of_a_later_hosts_file_back`. It has not been tried on real hosts.

**Cost.** The new etcd takes all hosts. So does one after a latecomer has told of an etcd that only looks later: one with a higher generation and as high a floor,
which no etcd names and no record covers. No format changes.

**Checked independently.** It broke once, in random histories that leave hosts paused or cut off. The old etcd was trusted again as soon as any follower told that a launcher had
taken over from the later one, and its epoch, which lacked that follower, printed `resumed` too low. Now it stays given up:
`nor_once_a_host_outside_its_epoch_tells_that_a_launcher_took_over_from_that_file`. Of 10,000 more histories none stalled. 14 printed a low line before any host there had heard of the last start:
the README's limits, and [another bug](hosts-left-running.md). They allowed the old etcd to take a commit that is never printed, and a launcher to drop lines.
The rule never fired in 1,000 seeds of the tests of old disks, forks and changed hosts files.
