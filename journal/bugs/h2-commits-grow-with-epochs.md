# H2: each recovery made heartbeats and etcd's value larger

**How it showed.** With `output.records`, 100 hosts committed nothing after 40 recoveries, since heartbeats filled their links. In the end etcd refused the value.

**Cause.** A commit lists a range of pieces for each host and epoch. It was in every heartbeat twice, and in etcd. Inventories and plans grow likewise,
and were repeated whole until they were answered. `locate_rows` compared every range with every other.

**Fix.** Heartbeats and etcd have a `CommitDelta`, with only this epoch's count of pieces for each host. Members add the rest from their plan.
Inventories and plans travel in parts of 8 KiB, each asked for by its receiver (`parts.rs`). `locate_rows` has an index.
The notice that ends a run at `--until`, and each commit on its way to a launcher, are a `CommitDelta` too. So the launcher's records list no rows, and no checkpoint is loaded by them.
A record that is sent to mend another goes in parts as well (`record_transfer.rs`).

**Test.** `neither_messages_nor_the_value_in_etcd_grow_with_the_number_of_epochs`, with 300 epochs. The largest message was 261 kB, and is under 10 kB.
`the_notice_that_ends_a_run_at_until_does_not_grow_with_the_epochs`, `no_message_that_mends_a_record_grows_with_the_number_of_epochs`, and `what_a_launcher_records_lists_no_rows_and_no_what_if_starts_from_it`.

**Cost.** The messages and etcd's value have changed. A view change takes a round trip for each part, and in all still moves, once, some bytes
for each range and host. A host's record on disk must name its rows, so it lists every range, in about 13 bytes each. Each range stands for a file of rows or more.
Old records are [abridged](long-records-fill-the-disk.md).
`report`, `explain` and `--from` can no longer use the launcher's record where every host's is damaged.
A commit that only etcd knows of is no longer copied to the hosts' disks before it has been computed again.

**Checked independently.** Tables were the sequential ones after 65 recoveries of nine hosts, with plans in several parts, wiped disks and power cuts. But each host still
logged every range at every commit. It no longer does (`a_log_does_not_list_all_the_rows_at_each_commit`).
The last two messages were mended after that check, and then attacked. After launched runs with tables, on shared and separate disks and with a store, no later run, `verify`,
`report`, `explain` or `--from` took a launcher's record for a whole one. It is now marked as abridged all the same. What still grows broke twice:
[old records](long-records-fill-the-disk.md), and [long reports and plans](long-plans-stall-recovery.md).
The record in parts was only read: one that is cut short is never used. A frozen sender holds up the receiver's scrub, as it did before, but no commit.
