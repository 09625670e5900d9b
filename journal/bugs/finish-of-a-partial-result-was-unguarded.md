# A `finish` that looped or aborted hung or killed a run with `--until`

**Found by** an independent test of models of one's own.

**How it showed.** A parallel run waited for ever in silence, or died of SIGABRT, and several hosts were started again and again.
`--sequential` named the call, or, if an earlier LP's `finish` had panicked, said that there is no `partial.json` and had status 0.

**Cause.** A partial result is made from a checkpoint, with no workers. Its calls of `finish` were made on threads of the host's or the launcher's own process, in no order and with no watchdog.

**Fix.** A process of its own, the *finisher*, builds the model and calls `finish` as a sequential run does: in order, on its main thread, under the same watchdog.
A file's failure travels in place of its ledger, and that of the lowest LP counts. `report` takes the same way, and `verify` makes the calls on its watched thread. A finisher that is killed or stays stopped is replaced, four times at most.

**Not chosen.** Watching threads in the host's process: a stack that overflows in the allocator keeps the lock of that process's one heap. Forking the host: it has threads.

**Tests.** In `crates/warpsim/tests/kernel/habits.rs`: `a_panic_in_finish_only_costs_the_partial_result_though_a_later_lp_would_abort`, which was expected to fail, and `the_first_finish_of_a_partial_result_that_never_returns_is_named`.

**Cost.** The model is built once more, and a host's LPs are finished on one thread. `corvane.toml --until 1us` took 2.4 and 2.9 s in place of 1.9, in a debug build on five busy cores. `corvane-19k.toml` took 0.4 s with either.
