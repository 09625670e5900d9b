# The engine's tests had grown slow, and two had been loosened

**Found by** the times that `scripts/test` prints, and a reading of the history.

| what | cause | fix |
| --- | --- | --- |
| The suite `random` took 1,070 s. | Every twelfth seed of up to 2²⁰ events had its handlers checked. Those 107 runs took over 394 s of processor time in a release build, with six cut off at 40 s. All 1,360 sequential runs take about 100 s. | Up to 2¹⁴ events: 75 runs in 44 s, in every family. The runs that 0.2.0 checked are checked as before. |
| One test of the simulation took 24 s on one core. | A loop over 1,400 seeds. | All cores share it. The rest takes about 1,850 s of processor time, with a flat profile, and is as it was. |
| A planted bug was left out: a host that runs on after its report. | No seed of 30,000 caught it. It needs three blocks: one that holds the host's GVT back, one that prolongs the run, and one that waits at a maintenance event. | `crates/engine/tests/simulation/after_report.rs` builds that, and `scripts/weakened-rules` plants the bug again. |
| A shared solo round was checked with two preemptions, not three. | Five rounds take too long with three. | Three rounds are checked with three, in 2 s. Five are checked with two, and with three before a release: that passed, in 28 minutes of processor time. |

The scheduler's two long checks took 290 and 510 s side by side, each on one core. Of that, 44% went to the kernel, since `loom` maps new stacks for each interleaving.
To split a search was not tried: one part finds the interleavings that another must try.

**Also checked.**

- The simulation catches all 20 bugs that `scripts/weakened-rules` plants in the engine.
- `the_others_keep_to_their_memory_while_one_worker_is_paused` passed 90 times, 25 at once on five cores. Why its worker was [once gone](../version-29.md) is still not known.
- Runs that crawl under `--optimism none` do end, with the sequential result. Seed 2692 on four hosts has 3 events in a round, and took 16 s against 0.9 with the default. A generated network on two has 10, and took 99 s.
