# A former machine that started late was never counted

**How it showed.** Found by an independent check. A run on three machines was started again on five, with `--etcd`, and one of the three came 12 s late. No `commit` line came,
and the notice still said that only two of the former three were there.

**Cause.** Only an epoch's members count as former machines. The epoch had as many working hosts as the scenario could use, so it admitted no more.

**Fix.** An epoch that waits for former machines admits any host that comes.

**Test.** `a_former_machine_that_comes_late_is_counted_though_there_is_no_work_for_it`.

**Cost.** A new epoch for each host that comes meanwhile.

**What that missed.** Found by an independent check. A former machine that took over 3 s to list its disk was evicted, and again at every retry, so no commit ever came. Any other eviction of one stopped commits for its term.
Whether commits need a host now takes former machines into account: while they are lacking, slow listings are waited for and not punished, and evicted hosts are members without work.
The tests are `a_former_machine_that_lists_its_disk_slowly_is_counted` and `so_is_one_that_has_been_evicted`. Meanwhile a recovery waits for slow listings, as it does when hosts are too few.
