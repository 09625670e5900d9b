# Partial tables counted bytes that were only booked

**Found by** an independent test of partial results.

**How it showed.** At 20 µs a link's `wire_bytes` were three times what it can carry, and 26 packets were dropped by a fault that was due at 50 µs.

**Cause.** A port books its link ahead, and counts a packet, or its loss, at once.

**Fix.** `wire_bytes` leaves out what is booked past the stop, as `utilisation` did. The drops are still counted early: a port keeps no record of them, and an event for each would change the digests of runs that lose packets.

**Test.** `no_link_has_carried_more_than_it_can_by_then`. The drops [have since been mended](figures-and-verdicts-of-links.md).

**Cost.** None.
