# Cancelling lazily, and sending at once

**The problem.** A speculative event sends others, and may be undone. Its sends can be cancelled as it is undone (aggressively), or only once it has run
again and not repeated them (lazily). Or those for other workers can be held back until their cause is final, so that no anti-message ever leaves.

All three are in `b499f67`, chosen by `WARPSIM_TRIAL`, and pass the seeded simulation test. These are medians of three runs of `505360b` on a quiet 32-core
machine, each with the sequential digest; runs over 1.5 s were made once. [The window's entry](window.md) describes the workloads.

| seconds (rounds) | aggressive | **lazy** | held back | anti-messages for 100 committed events: aggressive, lazy |
| --- | --- | --- | --- | --- |
| 5 ns dragonfly | 0.59 (5,579) | 0.51 (3,599) | 1.19 (37,535) | 22, 2 |
| quiet torus | 0.72 (7,557) | 0.63 (3,837) | | 12, 5.3 |
| busy torus | 0.84 (3,837) | 0.81 (3,587) | | 5.7, 2.3 |
| hot spots | 0.89 (6,355) | 0.83 (6,095) | | 2, 0.5 |
| busy dragonfly | 0.60 (582) | 0.62 (524) | | 0.2, 0.1 |
| thin tail | 0.19 (475) | 0.21 (488) | | 5.5, 2.1 |
| `corvane-1k`, messages delayed by up to 1 ms | 1.76 (1,290) | 1.03 (708) | | 182, 52 |
| `phold-remote` to 200 µs | 0.62 (2,225) | 0.65 (2,189) | over 3 | 0.11, 0.11 |

Holding back was also tried at `b499f67` under fixed windows, against sending at once: 1.42 s against 1.09 s on the hot spots, 0.81 s for both on the busy
dragonfly, and 0.27 s against 0.28 s in the thin tail. On the quiet torus it took 44,525 rounds against 6,700.

**Lazy cancellation wins on networks, and we had guessed that it could not.** A key holds its sender's count of sends, so a straggler that sends anything
changes the keys of all that follow it, and nothing matches. That is just what happens in PHOLD. But the commonest event in a network is a credit, which
mostly sends nothing, and after a late credit a router repeats itself exactly. From a third to nine tenths of the sends in doubt are repeated. Rollbacks
then stop spreading, GVT is not dragged back by anti-messages, and rounds get up to twice as far. Where it does not win it costs a few per cent, which
is within the noise.

It costs a safe event nothing: an LP with sends in doubt leaves the fast loop by the same test as one with a history.

**Holding back loses, for a plain reason.** GVT can't pass a held event, and what is held can't go before GVT has reached its cause. So each hop between
workers takes a round, much as with no optimism at all, and the speculation is paid for as well.

**Sends in doubt count as memory.** At first they did not: they had been counted in the history, and we took that for a bound. But their pages are freed
while they stand. In `crates/engine/tests/memory.rs` each straggler is undone by the next, and 20,000 sends (480 kB in the receiver's queue alone) stood under a
limit of 64 KiB. An assertion in the seeded simulation found 200 of 2,000 seeds speculating when history and doubts together were past the limit. They now count,
at the cost of reading two lengths for each speculative event, and a worker that ends its sweep at the limit cancels them.
