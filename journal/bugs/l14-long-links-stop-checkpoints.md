# L14: with long links, a busy run took no checkpoint

**How it showed.** With two sites 5 ms apart no commit came in 30 s. SIGTERM waited its 60 s, and lost all the work.

**Cause.** A round committed a whole lookahead, which was billions of events. Checkpoints are cut between rounds, and a cut
lay one more lookahead ahead.

**Fix.** A round commits at most a *stride* (`worker/stride.rs`), which all hosts work out alike from the reports. It begins
at 1 µs, shrinks when the busiest worker has over 2²¹ events in a round, and doubles while it has under half of that. A
burst may follow a quiet spell with no warning, so the stride also stays within 1,024 of the model's least delay.

**Test.** `engine/tests/long_links.rs`. A quarter of the seeded simulation's epochs now have short strides.

**Cost.** A few comparisons in each round, and one more number in the reports between hosts. Where the lookahead is above
both 1 µs and 1,024 least delays, a quiet run has more rounds. The bound counts events, so very slow handlers still make long
rounds. So does a burst in a model whose shortest declared delay is itself long.

**Checked independently.** By reading, the stride has the same inputs on every host, and GVT plus the span falls only after a
recut, which waits until GVT has reached the horizon. Runs with 5 ms links, many cuts and kills gave the sequential result.
A burst after a quiet spell still goes unsaved in a model that declares no least delay, which is the default. That is **open**:
`so_is_a_burst_in_a_model_that_declares_no_least_delay` is expected to fail.
