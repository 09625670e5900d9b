# Packets were sent twice with no warning, though nothing was lost

**How it showed.** The random scenarios' new oracle failed at seed 3,300,410: 25 of 3,229 packets were sent again in a fabric that lost none.
The kept `hyperx-hot-spots` sent 657,250 twice, and did not say so.

**Cause.** `spurious_retransmissions` needed 1% of the packets, and a packet that took half of the timer one way. Both guard against blaming the
timer for lost acknowledgements, and neither is needed where nothing is lost.

**Fix.** If nothing was dropped or trimmed, and no link is lossy or has been down, any packet that is sent twice gets the warning.

**Test.** `where_nothing_is_lost_a_single_packet_that_is_sent_twice_is_named` in the network suite, and the random scenarios.

**Cost.** More runs have the warning. No figure moves.

**Checked independently.** 150 Ethernet runs with timers of up to 10 s, and deadlocks. Two things broke: the timer was blamed for acknowledgements that a full control queue had dropped, and for those stuck in a deadlock.
The warning now names `router.control_queue` for the first (`the_timer_is_not_blamed_for_acknowledgements_that_a_switch_has_dropped`), and stuck packets count as lost (`nor_for_those_that_are_stuck_in_a_deadlock`).
That change was checked in its turn: 32 runs with small and ample control queues have the same warnings in parallel as sequentially.
