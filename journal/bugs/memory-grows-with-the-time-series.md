# A run's memory is not flat

**How it showed.** Between the second and the seventh eighth of a run on 4 workers, `corvane-19k` grew by 14% and `corvane-1k` by 11.5%. The target is 10% (P88).

**Cause.** Mostly the time series, which the workers hold until its table is written. With `output.sample_every = "1s"` those runs grow by 3% and 4%.

**Still open.** No fix has been tried. Finished intervals could go to disk with the other tables' rows, and be added up when those are merged.

**Test.** `memory_estimate::a_longer_run_takes_no_more_memory`, in the kernel suite, is expected to fail. A first version, with the default interval and four workers, did not always fail.
