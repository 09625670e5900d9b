# A file's own numbers were taken for positions

**Found by** independent tests of the readers.

**How it showed.** With endpoints `e1` to `e16` and servers of eight, an allreduce in each server took 1,155 µs for 32. On Ethernet, the table `endpoints` named the wrong switch.

**Cause.** Servers divided an endpoint's number. So did forwarding, `endpoints.random` and the reader of SimAI's topologies, each by itself. The table left out `Names::number`.

**Fix.** `Servers` goes by position, and forwarding asks it. The other two take endpoints in their order.
Numbers and positions were not given two types: a search for arithmetic on endpoints' numbers found only one more use, the plane that a NIC tries first, which any number serves.

**Tests.** `renumbering.rs`, which failed before the fix.

**Cost.** A binary search for each message's two servers, only where numbers have gaps.

**Checked independently.** With servers by position, hosts that were declared without a cable shifted later ones into other servers. Such a server is now refused: `hosts_without_cables_shift_no_others_into_another_server`.
