# L14: with long links, a busy run took no checkpoint

**How it showed.** With two sites 5 ms apart no commit came in 30 s. SIGTERM waited its 60 s, and lost all the work.

**Cause.** A round committed a whole lookahead, which was billions of events. Checkpoints are cut between rounds, and a cut
lay one more lookahead ahead.

**Fix.** A round commits at most a *stride* (`worker/stride.rs`), which all hosts work out alike from the reports. It begins
at 1 µs, shrinks when the busiest worker has over 2²¹ events in a round, and doubles while it has under half of that. A
burst may follow a quiet spell with no warning, so the stride also stays within 1,024 of the model's least delay.

**Test.** `engine/tests/long_links.rs`. A quarter of the seeded simulation's epochs now have short strides.

**Cost.** A few comparisons in each round, and one more number in the reports between hosts. Where the lookahead is above
both 1 µs and 1,024 least delays, a quiet run has more rounds: with 5 ms links and `--optimism none`, one took about 125 times as many,
and 3.0 s on two hosts where it had taken 1.3 s. The bound counts events, so very slow handlers still make long
rounds. So does a burst in a model whose shortest declared delay is itself long. That costs time and breaks no promise: checkpoints come later, and a signal's wait still ends after 60 s.

**Checked independently.** By reading, the stride has the same inputs on every host, and GVT plus the span falls only after a
recut, which waits until GVT has reached the horizon. Runs with 5 ms links, many cuts and kills gave the sequential result.
That check found that a burst after a quiet spell still went unsaved in a model that declares no least delay.

**Second fix** (not yet checked independently). Such a model is taken to have a least delay of 10 ns, so its stride stays within
about 10 µs. The window covers the rest of a quiet spell on speculation, which a cut can undo. Tests:
`so_is_a_burst_in_a_model_that_declares_no_least_delay` and `so_is_such_a_burst_on_two_hosts`. It costs one more byte in a report. A sparse run
of such a model now saves states, and on two hosts took 14,415 rounds where lookahead alone takes 8,013. Where it can't speculate (a lone host
with `--optimism none`, hardly any `--memory`, huge states), it takes up to a round for each event. A burst far denser than an event a
nanosecond still makes a long round.

**Checked independently.** After the second fix, sparse and bursty networks held on one and two hosts, under each optimism.

**Third fix,** for several hosts with `--optimism none`. The short stride alone had failed there: a sparse run's
rounds rose from 8,013 to 2,000,002. A quiet host can't know of another's burst, so it must be able to go back. It now runs the rest of its
lookahead with a history, which only a cut can undo, and reports once it has run 4,096 events. Those events are certain, so no handler sees a
guess, which the seeded simulation asserts. Test: `so_is_such_a_burst_on_hosts_that_may_not_speculate`. Such runs now save states, within
`--memory`, and may count events as rolled back. With no room for that, they take up to an exchange for each event. Reports lose their extra byte.

**Checked independently.** The third fix held on two and three hosts, with frequent cuts, `--until`, 4 KiB of memory, real bugs, and handlers
that abort on any guess. The simulation had stopped seeing a needless history, so it now also asserts that no other run goes back unasked.
