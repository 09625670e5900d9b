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

**Second fix.** One process can't show an input that is constant within it, such as a hash map in a
`static`, and a sample can miss a flag that few events read. So the check starts a *witness*, which builds the model and forks a process for
each LP. That repeats all of the LP's calls, the last first (`check/isolation.rs`). At the end all events run again on the used model, which
shows a flag that is raised only after it is read. Tests: `warpsim/tests/kernel/isolation.rs`, which has the two that were expected to fail.
The check takes about three times as long, and holds the model a third time, the LPs twice and 64 MiB of calls.

**Checked independently.** No sound model was accused: the examples, the tutorials' models, and traces by a relative path. No process was left.
But a flag that another LP raised and lowered again passed the check, and gave one worker another result.

**Third fix.** Each batch is also repeated twice in the checked process, all LPs' calls together and the last
first. That is two more runs of each handler. Test: `so_is_one_that_is_lowered_again`.

**Checked independently.** It accuses none of the example scenarios in their first microsecond, nor the caches of Zipf's weights and of a large graph's tables.

**Open.** The third fix failed where the other LP keeps lowering the flag all around the reading. Only to repeat each event after each other one
would show that, and flags that several LPs share need every order of them. To name any write outside an LP would accuse a sound cache.
`so_is_one_that_is_kept_lowered_around_the_reading` is expected to fail.

**Also open.** A flag that the reader's own LP raises before and after the reading, within one batch of calls. Only a process for each call would
show it. A batch has at most 127, which LPs share by their numbers. With 1,021, a check of 1,000 endpoints spent most of its time forking.
A process for each call was tried, and names it. But that takes 0.8 ms a call, so 5,000 calls took 5 s in place of 0.1, and a small network's
million would take a quarter of an hour. It was not kept. `so_is_one_that_the_reader_raises_before_and_after` is expected to fail.

**What no finite check can find.** A check sees some runs of the model, and safe Rust may read the clock, a file or the machine's name. For any
finite set of runs, some model agrees in all of them and differs in the next. Likewise a hash map of two keys has one order in n processes,
one time in 2ⁿ⁻¹. And a handler may misbehave only in a state that a wrong guess leads to, of which there is no end.
