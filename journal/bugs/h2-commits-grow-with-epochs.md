# H2: each recovery made heartbeats and etcd's value larger

**How it showed.** With `output.records`, 100 hosts committed nothing after 40 recoveries, since heartbeats filled their links. In the end etcd refused the value.

**Cause.** A commit lists a range of pieces for each host and epoch. It was in every heartbeat twice, and in etcd. Inventories and plans grow likewise,
and were repeated whole until they were answered. `locate_rows` compared every range with every other.

**Fix.** Heartbeats and etcd have a `CommitDelta`, with only this epoch's count of pieces for each host. Members add the rest from their plan.
Inventories and plans travel in parts of 8 KiB, each asked for by its receiver (`parts.rs`). `locate_rows` has an index.

**Test.** `neither_messages_nor_the_value_in_etcd_grow_with_the_number_of_epochs`, with 300 epochs. The largest message was 261 kB, and is under 10 kB.

**Cost.** The messages and etcd's value have changed. A view change takes a round trip for each part, and in all still moves, once, some bytes
for each range and host. Records on disk still list every range, and so do the notice that ends a run at `--until` and a commit on its way to the launcher.
A commit that only etcd knows of is no longer copied to the hosts' disks before it has been computed again.

**Checked independently.** Tables were the sequential ones after 65 recoveries of nine hosts, with plans in several parts, wiped disks and power cuts. But each host still
logged every range at every commit. It no longer does (`a_log_does_not_list_all_the_rows_at_each_commit`).

**Still open:** the records, and the two messages that carry one. `nor_does_the_notice_that_ends_a_run_at_until` is expected to fail.
