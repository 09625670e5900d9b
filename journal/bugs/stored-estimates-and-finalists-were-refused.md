# An earlier release's estimates and finalists did not open

**Found by** an independent test of upgrades, and a reading of the code.

**How it showed.** The command with which 0.3.0 had finished a sweep of estimates, or a search with `--refine`, exited with 2: "what another release of warpsim made by another command". So did any with `--where`, or that `--skip-invalid` had shortened.

**Cause.** Stored runs were looked for only in `runs`, and every combination had to have one. Finalists were not looked for at all. The stored sweeps of the tests were all older than those flags.

**Fix.** `StoredSweep::open` accounts for each combination, by a run of the plan's tier or by an entry of `skipped` whose cause the command has. A filter that left nothing out is not in `sweep.json`, so the stored designs must pass it today. The finalists are the stored ones, if their number, figure and scenarios are those asked for.

**Limit.** A skipped combination and a filter are known only by their text, so they must be spelt as they were.

**Tests.** `stored_estimates_and_finalists_open_with_the_figures_that_they_had` and `stored_estimates_and_finalists_answer_no_other_command`, on folders that 0.3.0 made.

**What an independent test found then.** A sweep that had left designs out for two reasons was still refused, since `skipped` is not in the order of the combinations. It is now looked up by its values.
A single estimate was refused too, since only runs of packets looked for another release's job. The tests are `a_stored_sweep_opens_in_whatever_order…` and `a_single_estimate_of_an_earlier_release…`.
