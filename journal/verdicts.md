# Verdicts that depend on the scenario alone, and mistakes that a model can't make

**The problem.** Exit 3 says that the design is wrong, and the folder remembers it. At 47b31c8 it was also given for things that depend on the
machine. A correct transfer across a half-second outage got 3, 3, 0, 3, 0, 0 in six identical runs, because a watchdog sampled the memory that one handler took.
Running out of memory or of virtual time was a design bug too. And three mistakes in a model gave two different answers: two plans with one key, a sum of
`f64`s, and an overstated lookahead.

## What is a verdict

Only what the sequential engine computes from the scenario: an `Impossible`, a panic, or a broken lookahead. Everything that a watchdog or the
kernel finds is exit 1, and publishes nothing.

- **The watchdog's memory limit** remains only where a handler may be speculative, and all that it does is to replay that event without speculation.
- **A failed allocation** goes through a wrapper of the system's allocator. Reading `errno` in the handler of `SIGABRT` would have needed no
  allocator, but printing a backtrace may change it first; it was not built. A sequential run has no parent to explain a kill by the kernel, so it stops itself
  when the machine or its control group has less than 1/32 of its size left. Neither that nor the kill itself has been tried on a full machine.
- **A handler that never returns** is tried last in an epoch of one picosecond, with no lookahead, so that events run in order. With the usual lookahead,
  a loop on one worker hid a real bug earlier in the same picosecond on another, and exit 3 became exit 1. A first test of this, with a loop just after the
  run's last event, passed without the rule, and was replaced.
- **Sums and products of times** are checked in release builds. They used to wrap round.

A wrong guess: that a launched host could exit like any other process. Its launcher restarted it without end, so it now has a status of its own.

## Mistakes in a model

| mistake | options | chosen |
| --- | --- | --- |
| equal keys | Detect them in both engines; or make them impossible. Two such events may go to different workers, where nobody sees both. | `plan` numbers its events itself. When an LP's count of sends wraps round, its events get one more level of depth. Keys are unchanged up to 2²⁷ sends by one LP. |
| statistics that depend on order | Tally twice in the check mode, in two orders, which proves nothing; or restrict the types. | `Statistics` is sealed. Its accumulators are exact and can't be read until `conclude`, since a `tally` that reads can depend on order even with integers. `RealSum` adds `f64`s exactly. |
| an overstated lookahead | Check it at the partition's cuts, as before, which depends on the partition; or at every seam of the layout. | Every seam, in both engines. Two ranges for each sender clear an event without a branch, and a tree of maxima settles the rest. |
| a panic in `tally` | Keep it in the ledger until the run ends, after perhaps millions of panics; or make it the event's. | The event's. A speculative event tallies into an output that is thrown away, so the panic is a suspension. |
| a panic in `start`, `finish` or `conclude` | | A diagnostic, for the lowest LP that fails. |

State that does not survive `serde`, and a handler that reads a global, are still found only by `--check-handlers`.

**The cost.** Instructions were counted with Cachegrind, since the machine was shared: the main job cut to 9 groups of 8 routers, 2.07 million events,
sequentially. 7fe757c took 3,040 million and 9889c72 3,100 million, which is 29 more an event, or 2%. About 9 are in the handlers (keys and checked times) and 11 in
tallying. `result.json` and the tables were the same, byte for byte. The parallel engine was not measured; it had a similar check of the lookahead already.
