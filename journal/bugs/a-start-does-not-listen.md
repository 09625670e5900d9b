# A start committed before it had heard a listed machine that knew better

**How it showed.** It was a known issue. Independent tests showed it with a restored store, an old launcher's disk, and a machine that had run alone, each with a machine that was 15 to 25 s late. Hosts that were started by hand could also go on on either half of their machines in turn, or on one of three after the other two.

**Cause.** [No wait covers a machine that stays away](l2-three-old-disks.md), and so there was none at all. A take-over asked only whether the absent machines could have committed, and not whether they could have taken over.

**Fix.** Under any authority, a start listens for all listed hosts for 40 s, and then names those that never answered. That leaves a signal's 60 s, and those of `--until`, room for the commit. A take-over needs most of the former hosts, or the half with the first line.

**Test.** In the simulation: `starts::a_restored_store_or_etcd_…`, `a_start_names_the_hosts_…`, `floors::a_commit_outlives_…_if_a_fourth_is_only_slow` and `two_groups_that_share_no_machine_…`. Older tests that demanded an earlier line now demand a recorded checkpoint within their limits, and the line once the 40 s are over.

**Cost.** A start with a dead machine prints its first line with a time after 40 s. Going on with one machine of three, or the second of two, takes `--take-over`.

**What no program can mend** is argued [apart](../limits-of-recovery.md).

**The first fix fell short.** One host that had outlived the last start ended the wait, as an independent test found. Now it takes half of the listed hosts, or with a store or an etcd half of those that answer. Test: `starts::a_launcher_listens_though_…`.
