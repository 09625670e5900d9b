# W12, cousins: what a model kept outside its LPs passed the check

**How it showed.** These passed `--check-handlers`, though a parallel run can't give their sequential result: a flag that one LP
raises in the model and others read; a figure that handlers leave there for `finish` or `conclude`; rows that `tally` numbers; the
order of a hash map in the model; a packed form that is too large; and a panic in `lane` or `warm_up`.

**Cause.** The check called a handler twice in a row on one model, which such habits survive. It never called `conclude`,
`lane` or `warm_up`, and did not compare the rows of `tally`.

**Fix.** It builds the model twice, as two hosts do, and gives the repeated calls to the second. It repeats a sample of events
after ever longer delays (`check/hindsight.rs`). It compares rows and conclusions as well as statistics, and draws the result at
time zero before and after the run. It calls the two hints, and checks the form.

**Test.** `engine/tests/habits/sharing.rs`. A cache in the model, and rows in the order of a hash map, still pass.

**Cost.** The check holds the model twice and a few hundred saved states, and is a little slower. Other runs are not touched.
**Still open:** one process can't show an input that is constant within it, such as a hash map in a `static`; and a sample can miss a
flag that few events read. `the_order_of_a_hash_map_in_a_static_is_named` and `a_flag_that_only_one_event_reads_is_named` are
expected to fail. `warpsim verify` finds most of those.
