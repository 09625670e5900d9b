# H13: `--memory` was overrun by fan-in, and by a block that had run ahead

**How it showed.** A worker that seven others sent to took five times its limit of 16 MiB. With a limit of 0.5 MiB, a worker
took 2 to 4 MiB more than with no optimism.

**Cause.** A speculative send was charged to its sender alone, so its receiver could hold the sum of all senders' limits. And
an arena grew by huge pages of 2 MiB.

**Fix.** A speculative send that leaves its block is charged for every other worker that may send to the same place, at the
room that it takes in a calendar's B-tree. (To charge only its own size left 52 MiB.) Under a limit below 6 MiB, arenas use
small pages.

**Test.** `engine/tests/fan_in.rs`.

**Cost.** A range test for each speculative send. With many workers, each runs less far ahead: with 800 and the default limit,
by about 600 sends to other blocks. A larger `--memory` gives that back. Small limits miss the TLB more often.

**Checked independently.** The fan-in holds. But a flood for a block that had run ahead took 32 MB in place of 17.

**Second fix.** Running ahead changed how the model's own pending events were held, which no quota counted.
- They fell behind the calendar, into its B-tree. The ring now goes back, and a straggler's delay counts from the horizon, so it is tuned well.
- Crowded buckets were opened, which copies them twice. Speculation now stops at one, and a block gives up its history when one is due.
- Tuning copied all events, and a turn held all its sends twice. Neither does now, and a calendar of very many events takes short buckets.
- Eight events ran between two weighings, however much they sent. Sends now count.
- The balancer cut blocks afresh, which holds them twice. Unless optimism is `none`, it now leaves those that take over half the limit.
- What a block freed in its zone was of no use while it speculated. Under a limit below 6 MiB there are now no zones.

Test: `engine/tests/running_ahead.rs` and `so_does_one_under_a_small_limit`. Under a small limit, dense runs speculate less, and are balanced less finely.
To move the ring back was not enough by itself (37 MB).

**Checked independently.** The second fix gave no wrong result in 12,000 seeds with its thresholds set to a few events. But events that each
sent 9,000 to 40,000 others overran a limit of 0.5 MiB by up to 15.

**Third fix.** An event whose sends alone exceed its block's quota, and are more than 64, is undone at once and
waits until it is safe. A long list of sends is not copied whole, and is freed. The delays of mail count from the horizon, and a very full
calendar takes the shortest good bucket but one, since the ring was too short otherwise. Such an event runs twice. Its own list of sends is
held while it runs, as in a sequential run. Test: `so_does_one_whose_events_each_send_more_than_the_limit`.

**Checked independently.** No wrong result and no stall in 40,000 new seeds, with floods added to the model, both thresholds set to a few sends,
and half of the seeds mostly without optimism. As it stands, the seeded simulation draws no such floods.
