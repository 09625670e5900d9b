# An event or a state that did not decode ended the run

**Found by** an independent test of models of one's own, and the rest by a reading of the code.

**How it showed.** If `Event::from_packet` refused a header that only a wrong guess wrote, the run ended with status 1. If the design really
wrote one, a parallel run did so too, where the sequential one halts with a diagnostic. `from_credit`, `from_alarm`, and a `Deserialize`
that checks a state could do the same. A real packet that only hops took, or a credit that was counted early, passed unnoticed.

**Cause.** A quantum filed packets and credits without decoding them, and a failure outside a handler was taken for a bug of the program.

**Fix.** `Wires` decode what they send, so it fails in its sender in every engine. Any other panic in a long window gives that window up.
Elsewhere, a panic in a quantum, in decoding, or in a hook that may have seen a guess has the run pass that time with care. A careful run
now has no quanta at all, so it calls the model just as the reference does.

**Test.** `a_packet_or_a_credit_that_does_not_decode_halts_every_engine_at_its_sender`, which fails on 0.3.0, and the simulation's
unreadable packets, credits, alarms, packed events and states.

**Cost.** A careful stretch is slower. A `from_alarm` that fails for a real event now costs time, and no longer the run.
