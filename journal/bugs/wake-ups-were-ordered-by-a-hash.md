# Wake-ups were ordered by a hash, and some were lost

**Found by** independent tests of the engine, and of models of one's own.

**How it showed.** A parallel run differed from the sequential one in three ways. A model with two kinds of wake-up had another digest,
and served jobs late. A probe's sample at the run's last instant was taken by one engine only, at one end time in 65,536. Where several
NICs failed at one instant, the diagnostic named another.

**Cause.** A wake-up's key had 8 bits of a hash of the key that asked for it. In a call of `advance` that is the quantum's, so the order
depended on how the run was split. Two wake-ups shared a key one time in 256. Each engine ordered those in its own way, and one that
followed its twin's speculative run was dropped as a copy.

**Fix.** The key is the time and the LP. Wake-ups that share it all run, in the order of their serialised bytes (`engine/src/order.rs`).
They are all pending when the first is due, since only earlier events of their LP ask for them. An anti-message tells them apart.

One wake-up event for each model would have broken models that work. A count of an LP's wake-ups depends on how it was run, and the key has
no room for it below the LP without letting other events in between.

**Test.** `wrong_guesses_keep_to_their_budget_and_no_wake_up_is_lost_or_out_of_order` in the engine's simulation, whose LPs ask for several
kinds at one instant, and `habits/wake_ups.rs`. Both fail on 0.3.0. The first also found that the first fix cancelled the wrong twin.

**Results.** A sample at the very instant of the last wake-up may now be taken where it was not, or the other way round. Of LPs that fail
in wake-ups at one instant, the lowest is named. In a model whose wake-ups of one instant do not commute, their order changes.
