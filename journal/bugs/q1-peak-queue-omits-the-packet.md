# Q1: `peak_queue_bytes` left out the packet that waited

**How it showed.** A packet of 1,250 bytes that waited a few nanoseconds for a busy link gave a peak queue of a few
dozen bytes.

**Cause.** A packet that has its credit is booked at once, and only the bytes booked ahead of it were counted. A packet
that waited for credit did count itself.

**Fix.** A packet that finds the link busy counts itself too. The shortcut that skips the counters allows for a larger
packet with less ahead of it.

**Test.** `utilisation::the_peak_queue_counts_the_packet_that_waits`, in the network suite.

**Cost.** The column rises by up to a packet at credit routers. More packets take the slower path while a port's peak is
below a full packet.

**Checked independently.** Queues that were worked out by hand agreed.
