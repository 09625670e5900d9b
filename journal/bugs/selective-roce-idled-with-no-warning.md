# Selective RoCE idled with no warning

**Found by** an independent test of the network model.

**How it showed.** Messages of 256 B used a seventh of an idle link. The run said `saturated`, and advised a lower load.

**Cause.** As in IRN, the window is a number of packets. A wait for that was not noted as a stall of the window.

**Fix.** It is, with how much short packets take up. `window_limited` says so, and names a window that covers them. No figure changes.

**Test.** `a_window_that_counts_short_packets_as_full_ones_is_named_with_a_size_that_cures_it`.
