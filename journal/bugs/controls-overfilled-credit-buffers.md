# Among credit routers, `nscc` and `rccc` did not spare a flood's victim

**Found by** [the comparison of controls](../transports-over-credits.md). With buffers of 64 KiB the victim took 339 and 546 µs, and needs 172.

**Cause.** `nscc` aimed for a queue that was larger than the buffer. Under `rccc` the first windows' queue, which Ethernet trims away, drained at 1% of the link's rate.

**Fix.** `nscc` aims for half a buffer at most, which is the middle of the marking range. Under `rccc` a marked packet puts off the next grant. The victim takes 209 and 173 µs.
Of ten floods, with 2 to 31 senders and buffers of 64 KiB to 1 MiB, the worst victim's slowdown fell from 1.99 to 1.23, and from 11.9 to 1.11. Every flood is within about 1% of its link's time.

**Tests.** `nscc_aims_for_a_queue_that_fits_a_credit_routers_buffer`, `rccc_spares_a_floods_victim_among_small_buffers`.

**Cost.** With buffers of 32 KiB, a shift across a tapered tree takes 792 µs under `nscc`, and took 703.

## `dcqcn` still leaves the link idle

These were tried on the same ten floods. The figures are slowdowns.

| constants | the flood, at 128 KiB | its victim | the victim at 64 KiB |
| --- | --- | --- | --- |
| the defaults | 1.67 | 1.01 | 1.01 |
| marking with a chance of 0.2 at most; of 0.01 | 1.55; 1.51 | 1.01 | 1.01; 6.85 |
| timers of 50 and 55 µs, five fast recoveries and a clamped target | 2.35 | 2.55 | 2.17 |
| cuts every 50 µs, increases every 55 | 1.22 | 3.20 | 4.02 |
| increases every 55 µs; every 10 | 1.47; 1.37 | 1.01 | 1.01 |
| increases every round trip | 1.29 | 1.01 | 2.48 |
| the same, with steps 50 times as large | 1.18 | 1.01 | 2.54 |

So the thresholds are not the cause. Senders start at full rate with no window, are halved every 4 µs while that backlog drains, and then wait for their clock. They do so on Ethernet too, where the model agrees with conweave-ns3.
Whatever filled the link cost some victim more, and other constants than Ethernet's would spoil a comparison of the two fabrics. Nothing was changed, and `dcqcn_keeps_a_floods_link_busy_among_credit_routers` is still expected to fail.
