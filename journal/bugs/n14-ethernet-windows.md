# N14: Ethernet NICs never warned of a small window

**How it showed.** A lone `uet` flow with a window of 8 KiB took 18 times its time on the wire, with no `window_limited`.

**Cause.** Only NICs with credits observed the time for which a full window kept their link idle.

**Fix.** An Ethernet NIC does too, if the flow's last packet was new and filled the largest window that its congestion control allows
(`Control::is_at_largest_window`). A window that congestion has shrunk, a wait for a turn at the receiver and a wait after a trim do not count.

**Test.** `a_small_window_gets_a_warning_only_where_it_holds_flows_back` in `ethernet_nics.rs`.

**Cost.** No figure moves. A congestion control of a user's own gets the warning only if it implements that method.

**Checked independently.** 300 lone flows, with and without small windows: each that took a quarter longer than its time on the wire was warned of, and none at full speed. Nothing broke.
