# One bad disk that stayed sent a moved run back to zero

**How it showed.** An independent test under faults moved a run to new machines and one old one, whose disk was full, read-only or damaged. The two that were left had sound copies.

**Cause.** The launcher fetched nothing if the machines that stayed listed every file. That could be one copy, which nobody had read.

**Fix.** It fetches the checkpoint whenever a place that is left offers any file. That costs one copy of the checkpoint through the launcher, as Ctrl-C does.

**Test.** `a_move_fetches_the_checkpoint_though_a_machine_that_stays_lists_all_of_it` in `crates/warpsim/tests/cluster/places.rs`.
