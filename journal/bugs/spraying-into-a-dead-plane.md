# A connection that sprays kept sending into a dead plane

**Found by** an independent test of the transports.

**How it showed.** With one of two planes dead, 32 MiB took 5,011 µs, where the other plane needs 682.

**Cause.** Each packet went to whichever port was free, and a dead plane's port always is.

**Fix.** At a timeout a connection leaves the planes that have been silent, and asks in each until it answers: `ethernet/nic/plane_watch.rs`. It goes only by what a real NIC can see. The rule is our own, and is held to the live planes' bandwidth, not to a specification.

**Tests.** In `stalls.rs`: `a_connection_that_sprays_leaves_a_dead_plane` and `short_messages_keep_out_of_a_plane_for_as_long_as_it_is_dead`. `a_connection_goes_back_to_a_plane_that_is_repaired` guards the fix, and passed before it.

**Cost.** A connection over several planes has one more allocation, which was not timed. A random loss can take a plane out of use for a round trip. Each connection pays its own first timeout.

**Checked independently.** Under go-back-N no timeout need come, so going back now counts too: `go_back_n_leaves_a_dead_plane_though_it_has_no_timeout`.

## Live planes were left after a flood

An independent test found that this fix cost a flood over two planes a second timeout: 494 µs for 290. The flood had drained long before its lost packets timed out, so all planes but one counted as silent, and the copies overflowed that one.
A plane is now trusted if it has carried a packet that left after the lost one. Of 24 such floods, all are again within 7% of their times in 0.2.0. The test is `packets_that_a_flood_has_lost_are_sent_again_in_all_planes`.
A plane that dies soon after such a loss is noticed only when one of its own packets times out.
