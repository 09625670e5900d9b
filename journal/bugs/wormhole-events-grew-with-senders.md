# A wormhole router's event took time in proportion to the heads that waited

**Found by** an independent test of large inputs.

**How it showed.** 4,096 messages into one port took over ten times as long to simulate from 4,096 senders as from 64.

**Cause.** Each event offered a turn to every queue.

**Fix.** Once 64 queues have turns, only the 16 oldest heads that want the same channels get any. The two cases take 0.24 and 0.19 s.

**Test.** `tens_of_thousands_of_heads_take_one_output_with_no_gap`. It measures no time, and would pass for a hang.

**Cost.** Results can change in such a crowded router: a head behind those 16 gets no turn even if all their inputs are busy.
An event still takes time in proportion to the outputs that are in use. Allocating each output by itself would change every wormhole result, and was not built.
