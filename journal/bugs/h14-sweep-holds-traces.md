# H14, in a sweep: a trace was held once for each run

**How it showed.** A sweep of 100 runs over a trace of 10 MB held a gigabyte, whatever `--total-memory` said.

**Cause.** Each point of the plan kept its own copy of the files that it had read.

**Fix.** Points that read the same files share one copy (`sweep/inputs.rs`).

**Test.** `a_sweep_holds_a_trace_once_for_all_its_runs` in `crates/warpsim/tests/queue/studies.rs`.

**Cost.** None.

**Checked independently.** By its script and by reading. Nothing broke.
