# Q1: the accepted load was above 1 in short intervals

**How it showed.** `time_series.accepted_load` reached 3.3 when `sample_every` was shorter than a packet. The total had
the same fault in a short window, and had only been capped at 1.

**Cause.** A packet counted whole at the instant of its last bit.

**Fix.** Each bit counts when it arrives: a packet is shared between the intervals, and the sides of the window, that it
straddles. The intervals in its middle get only its rate, so a long packet costs no more than a short one. The cap is
gone.

**Test.** `measuring::a_packet_counts_towards_the_load_while_it_arrives`, in the network suite.

**Cost.** `accepted_load` moves by the parts of the packets at the window's edges: in `corvane-1k`, from
0.401865 to 0.401868. The sums of an interval are 48 bytes larger, and each delivery takes a few more multiplications.
A partial result can't know of a packet whose last bit has yet to come, so its load lacks those beginnings, which a
window that ends there counts. The kernel's test of their equality now accounts for them exactly.

**Checked independently.** In 388 varied runs, with intervals from 7 ns up, no load was above 1 and the series added up to the total. Nothing broke.
A second attempt had 300 runs with mixed and slowed links, planes, cut-through, packets of one byte, windows of 1 ps and `--until`. No load was above 1, and without slowed links
the total equalled one worked out from the table of events. Nothing broke.
