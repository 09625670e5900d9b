# `saturate` took one unlucky message for an overload

**Found by** an independent test of `saturate`.

**How it showed.** Behind 128 slow scale-up ports, which fill at 0.135, the answer was 0.123.

**Cause.** The slowest of ever more messages gets slower though the queues have settled. At 0.125 it took 367, 525 and 806 µs in three runs, each twice as long as the last. The slowest flow waited 217, 235 and 265.

**Fix.** While the slowest flow's wait grows by no more than chance, a message within five times that counts only if its wait grows in proportion to the run.

**What failed.** At first that flow had to have levelled off. That gave 0.131 here, but left 0.365 for 0.412 behind 512 ports, which each get only about 50 messages in a run. Those now give 0.395.

**Tests.** `a_load_that_leaves_many_slow_ports_some_room_is_carried`, `queues_that_are_still_filling_at_nine_tenths_of_the_limit_are_no_overload`.

**Cost.** Loads near the limit are doubled further, since they are no longer given up early. The search of the 512 ports takes 100 core-seconds in a development build.

**What is left.** That answer is still 4% low. Lossy links that stall whole flows have [their own entry](saturate-has-too-few-stalls.md).
