# L17: a paused host printed a commit below another host's

**How it showed.** A host that was stopped for a second woke, found a heartbeat in its socket, and printed its commit after the
others had printed later ones.

**Cause.** A host's timeouts leave out its own pauses, so an old heartbeat looked new. Nor did a commit wait for the last one's
lines.

**Fix.** Hosts started by hand print under [a lease](../../docs/recovery.md#late-lines), which is checked again just before the
write. A commit waits for the last one's lines, and for the leases of absent hosts. What is left is a stop between that check and
the write, which are two steps in any program. With the site's etcd a leader needs that one's lease too.

**Test.** `late_lines::no_host_that_was_paused_prints_a_line_below_another_hosts_commit` in the recovery simulation. Every random
run there now holds each line against all hosts' lines, and so does the fault harness.

**Cost.** By hand only: the first commit of an epoch that lacks a host waits 0.7 s, and until half of all hosts, or all of
its own, are 7 s old. A host whose
output is not read, or whose round trip has grown by more than about 0.3 s, holds commits up for 5 s and then skips lines; a leader that lacks its lease says so. Messages carry two readings of clocks. A first
leader's lease of a fixed length starved commits where all hosts kept pausing, so it stretches with the timeouts. With the site's
etcd that wait is 1.7 s, and an etcd that takes over a second to answer every read holds lines back, with a notice.

**Checked independently.** It held with all hosts pausing at random. At first, a group that the site's etcd had shut out still printed
late: `late_lines::no_group_that_the_sites_etcd_has_shut_out_prints_a_line_below_the_others_commit`.
