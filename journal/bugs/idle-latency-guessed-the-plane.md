# `idle_latency_ps` guessed the plane of a message's short packet

**Found by** an independent test of the figures. With four connections over three planes, a lone message took a packet's time more than its idle latency.

**Cause.** The figure took the short last packet to be in the fullest plane. Hashes of the pair and of the message decide that.

**Fix.** It cuts the message into parts and finds their planes with the NIC's own functions. `explain` uses the same.

**Test.** `a_lone_message_has_no_slowdown_whichever_plane_its_short_packet_takes`.

**Cost.** Two messages of one size between the same ends can have different idle latencies, as they have different times.
