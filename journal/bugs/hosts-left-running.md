# Hosts that were left running printed commits below a later start's

**How it showed.** A lone host with `--store` was stopped by a signal at 1.0 µs. The run went on in another folder, with that store and the same `--run-name`, to 4.9 µs.
Then the first woke, and printed 2.3 µs and 3.3 µs. Five simulated hosts do the same. And in about one simulated history in 1,000, a launched leader that was paused
with etcd's answer on its way announced that commit when it woke, after hosts that were started by hand had printed later ones.

**Cause.** A store stands in for the former machines, so the later start meets none, and they read the store only when an epoch began.
Launched hosts held no leases, and a launcher holds its lines only against those in `DIR/launcher`.

**Fix.** A leader marks each line's time in the store, and prints under [a lease](../../docs/recovery.md#late-lines) from its answer. If a later time is marked, it begins again.
Records would not do for marks: a minority writes those too, and would silence the majority. Launched and lone leaders now hold the leases of their followers and of the site's etcd.
Two starts on one site etcd did not back off when their leaders had the same index, nor wait for each other's leases. Now they do.

**Test.** In the simulation, `hosts_that_were_all_left_running_heed_a_later_commit_in_their_store`, `a_launch_that_was_left_running_prints_no_line_below_those_of_hosts_started_by_hand`
and the random `two_starts_keep_their_lines_in_order_however_they_are_paused`. On real processes, `stores::a_host_that_was_left_running_prints_nothing_below_a_later_start_from_its_store`
and `a_run_with_no_name_stops_at_its_own_until_though_another_has_gone_past_that`.

**Cost.** A store gets a folder `announced`, and a synced write, a listing and a removal for each line. A restart's first commit line comes 1.7 s later with a store or the site's etcd.
Of two runs whose names only collide, the one that is behind takes the other's checkpoints and prints no commits meanwhile; if it has a name and the other passes its `--until`, it is refused.
A first try waited at every change of leader, and failed `promptness`. With the site's etcd as well, the two waits then added up, and two starts silenced each other.
A launched leader at first shortened its timeouts at a commit that it had yet to print, and failed a seed of `unrest`.
The windows that are left are listed with the leases.

**Checked independently.** That found that lines kept their order in 31 runs with two starts, and that the fix had made five things worse.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restarted run never committed in a bucket that refuses deletes, and four unnamed runs in one store all stopped committing. | Any earlier mark of another start renewed the wait for its lease. | A mark below the leader's own last one can't have got a lease, and is not waited for. | `a_former_starts_mark_that_cannot_be_removed_is_waited_for_only_once`, `marks_that_keep_coming_from_behind_hold_no_commit_up` |
| An unnamed run was refused half way. | It began again for a mark below its `--until`, and then met a record past that. | It looks at the records first. | `stores::a_run_with_no_name_stops_at_its_own_until_though_anothers_record_is_past_that` |
| With a slow store and a slow site etcd, nothing was committed. | Each lease ran out while the other was asked for. | With both, the store's lasts until it is renewed. | `the_leases_of_a_slow_store_and_a_slow_etcd_meet` |
| A run began again every 5 s. An independent check found this too. | A mark that had no record behind it did not raise the next epoch's floor. | Now it does. | `a_later_mark_with_no_record_is_computed_again_in_one_epoch_or_refused` |

In a store that refuses deletes the marks pile up, as its checkpoints do. An unnamed run can still be refused if the other passes its `--until` during the view change itself, as at any recovery.
