# Answers left out what had arrived

**Found by** an independent test at the simulator's limits, and a reading of the code.

**How it showed.** Under go-back-N, an outage that lost over 32,767 packets cost a timeout of 4 ms besides. Under `rccc` on links of 100 µs, 45 lost packets made 12,893 go again.

**Causes.** An answer clamped the distance to its cumulative number to 16 bits, and go-back-N sends only one negative acknowledgement for a gap. That one also did not acknowledge the packets before the gap, as a real one does.
And the answer to a packet that was marked, or asked for one, began its map at that packet, as uet-htsim does. It ended the acknowledgement that was held, without covering its packets. While a gap stood, those timed out. So did held packets that were over 64 apart.

**Fix.** A distance that is too long takes the place of the count of bytes, which only lets a window open sooner. So the cumulative number is always exact, and a frame is no larger.
Every map now ends with its packet. A receiver holds only packets that one map can cover, and if an answer leaves them out, the held acknowledgement follows it. That happens only while a gap is over 64 packets old.

**Considered.** To acknowledge the whole range between the lowest and the highest held packet takes hundreds of answers where one path is slow. An offset for the map in each answer needs bits that a frame lacks.

**Tests.** In `narrow_fields.rs`: `an_outage_costs_go_back_n_its_length_however_many_packets_it_loses`, `a_negative_acknowledgement_covers_the_packets_before_the_gap` and `only_lost_packets_are_sent_again_however_many_acknowledgements_are_held`.
In `frame.rs`: `an_answer_names_its_cumulative_number_at_any_distance`.
