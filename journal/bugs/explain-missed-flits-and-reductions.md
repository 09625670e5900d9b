# `explain` blamed the wrong link for flits, and refused reductions

**Found by** a reading of the manual's caveats.

**How it showed.** Behind a slow link, wormhole routers had a link called `congested` that was half idle. A run whose switches reduce got status 2.

**Cause.** The tracer saw only a packet's head, and booked its link as if all flits followed at once. It did not see a reduction's packets at all.

**Fix.** Handlers observe each flit and each turn of a reduction. `explain/flits.rs` books and traces every flit, and moves the packet's record with the last. `explain/reductions.rs` gives a sum the trail of its last child.

**Measured.** In 30 random wormhole networks with a planted incast or slow endpoint, that came first 21 times before, and 30 times after.

**What failed.** With the flits traced, the wrong link still came first. A packet waits at its source through many stalls, and only the last was blamed. The root of most of them is now.

**Tests.** `a_slow_link_is_blamed_for_the_flits_that_it_holds_up`, `explain_traces_a_run_that_reduces_in_the_network`, and `flits_and_reductions.rs` in the suite `explain`. The random scenarios with reductions are now explained too.

**Cost.** An observation for each flit, and two for each hop of a reduction, which were not timed.

**Checked independently.** Three mistakes were found and mended:

- An incast was blamed on half-idle links. A head that waited for a channel got the root of the last flit ahead of it, and not of most of the gaps: `an_incast_of_packets_that_lie_across_several_routers_is_blamed_on_its_last_link`.
- An allgather that a slow link held up by way of its window was blamed on a spine. A packet now carries the waits of the result that made room for it: `a_slow_link_is_blamed_for_an_allgather_whose_window_it_keeps_full`.
- The records of flits that a router discarded were kept for ever. With 300 outages `explain` now takes 26 MiB, and with 30 it takes 25. That has no test of its own.
