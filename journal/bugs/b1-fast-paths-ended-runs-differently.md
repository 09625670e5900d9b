# A failure in a hop, a visit or a batch ended a run in another way than the handler's

**Found by** independent tests of models of one's own, and a reading of the code.

**How it showed.** A panic or a broken lookahead in a fast path gave another diagnostic than `--sequential`, or none. An endless loop there was not named with its event.
`--check-handlers` passed hops that workers took and it did not, and ran no visit or batch at all.

**Cause.** The engine and the check each had their own rule for when an event may hop. A visit had no keys, and a batch was checked from its first event's time. And a fast path that fails has half changed its LP, so no diagnostic can be made from that.

**Fix.**

- `Order::may_hop` is the one rule. Visits have their events' keys, and each send of a batch is checked from its own time.
- When a fast path fails, the run goes back to its last checkpoint, and passes that place by the handler alone. So the handler gives every verdict.
- Such a *cautious* epoch also calls `start` and `finish` in the order of the LPs, so that the first failure is the sequential one.
- The check compares a run that takes all fast paths with the reference, and bisects to the first time at which they differ.

**Tests.** `crates/warpsim/tests/kernel/fast_paths.rs`, and `crates/engine/tests/habits`. The random model of `crates/engine/tests/simulation` draws its optional methods on or off, and plants failures in them.

**Cost.** A design bug that a fast path meets costs one recovery. The check runs the model twice more. `finish` is now subject to `--handler-limit`.

**Seen to fail.** With a fast path's failure taken for the handler's, and with fast paths left on in a cautious epoch, all three tests of `fast_paths.rs` failed: with another diagnostic, with a false design bug, and by recovering without end.

**Also found.** [A partial result's `finish` was unguarded](finish-of-a-partial-result-was-unguarded.md), [the check took two failures for agreement](the-check-took-two-failures-for-agreement.md), and [a wrong guess could break the layers or the packing](a-wrong-guess-could-break-layers-or-packing.md).
