# A search ranked timeouts that estimates ignore, and refused a key that they read

**Found by** an independent test of searches, and a reading of the code.

**How it showed.** `--vary transport.retransmit_after` gave equal estimates, and named the worst value as the best. `--vary transport.base_rtt` was refused, though its estimates differ twofold.

**Cause.** The keys that estimates ignore were one list for all designs. The timeout is read after an outage, and UET's window follows from the round trip.

**Fix.** Those two keys are ignored only in designs where that is not so. The rest are still listed by hand.

**Tests.** `a_key_from_which_the_window_follows_can_be_searched`, and a case of `a_slip_in_a_search_is_refused_before_anything_runs`.

**Beside it.** `router.class_weights` was accepted, and swept, though all traffic had one class. It is now named as ignored: `weights_are_named_as_ignored_if_all_traffic_has_one_class`.
