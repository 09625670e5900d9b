# Some features never met in the random scenarios

**Found by** a reading of the tests.

**Cause.** Rails, reduction, applications and imports each had a closed range of seeds, so none met another, or the newer hardware and transports.

**Fix.** From seed 77,000,000 on, each of 16 features is drawn by itself (`crates/warpsim/tests/random/generator/families.rs`). Earlier seeds draw what they did.

**Test.** `any_two_features_that_can_meet_do_so_in_the_open_seeds`. A feature counts only if it has changed the scenario.

**What they found.** No fault of the simulator's. The generator made three kinds of scenario that are rightly refused: a reduction across rails that no switch joins, a `scan` in the network, and an override of `reduction_buffer`. And two laws were wrong:

| seed | the law | what it now allows |
| --- | --- | --- |
| 77000019 | Endpoints send at least the bytes that are delivered. | Where switches copy a broadcast or an allgather, a byte may reach every other endpoint. |
| 77000027 | Switches keep packets only if a reduction has lost one. | They also do if a rank never starts, because it is stuck in the entry that its reduction comes `after`. |

**Also mended.** A run with no reference had a budget of 2³¹ events, and now has 2²⁵: the longest seed takes 11 million. `explain` and `verify` print no events, so they counted as hung after 150 s on a busy machine,
and one takes 33 s on five shared cores. They now go by their processor time. No test shows that.

**Cost.** The hundred seeds take three minutes on five cores.
