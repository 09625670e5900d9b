# Another run's checkpoint made a run skip those that it was to keep

**How it showed.** Found by an independent check. In a store that the scenario had used, a new run with `--keep-checkpoints` went on from 240 µs and kept nothing earlier, so its what-ifs started from zero.

**Cause.** A run copied any other run's checkpoint up to its `--until`.

**Fix.** It copies only one that is before the next time at which it is to take its own.

**Test.** `stores::another_runs_checkpoint_makes_a_run_skip_none_that_it_is_to_keep`.

**Cost.** Such a run computes what it would have skipped.
