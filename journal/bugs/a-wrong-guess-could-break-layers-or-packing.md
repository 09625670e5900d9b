# An event that broke the layers, or could not be packed, failed a run

**Found by** a reading of the code.

**How it showed.** An event that is quicker than a model's `layers` allow arrived "below the horizon". That was blamed on hosts, and the run failed. A panic in `pack` ended it at once.
A sound model may send either kind on a wrong guess. The tests plant such events, and no such guess was seen in a run.

**Cause.** Both methods are for speed only, but their promises were relied on for speculative events too.

**Fix.** An event whose `pack` panics goes through serde. If an event comes too early or can't be unpacked while hosts may speculate, that stretch is run again with care, and so with no guesses and no skewed fronts.
`--check-handlers` still names both in a correct run.

**Tests.** `an_event_that_breaks_the_layers_changes_no_result`, in the kernel suite, and `an_event_whose_packing_panics_is_serialised`, in `crates/engine/tests/codec.rs`. Both failed with the fix undone.

**Cost.** A `catch` round each `pack`, which packets and credits don't go through. It was not timed.
