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

**Second and third fixes.** One process can't show a hash map in a `static`, and a sample can miss a flag that few events read. So a *witness* forked a
process for each LP, which repeated its calls backwards, and then all calls were repeated backwards twice. Independent checks found no sound model accused,
but each order left a cousin: a flag that the reader raises before and after the reading, and one that another LP keeps lowering around it. A process for each
call named the first, but took 0.8 ms a call, and was not kept.

**Fourth fix.** The cause was that the check guessed at orders, and never saw the shared state. Now the witness's processes write-protect their memory, and so notice
and undo what each call writes outside its LP (`runtime/src/witness/undo.rs`). Every call is made on the model as it was built, and in each state that writes lead to
(`witness/search.rs`). Writers stay for later batches, and the run is repeated for those that come late. A write accuses nobody: a call must do something
else, and do so again in an ordinary process. What `anticipate`, `lane`, `warm_up` and `pack` write counts too. The two older orders are left only for where
the search is cut short. The sample of `hindsight.rs` stays, for `check::simulate`, which has no witness.

**Test.** `warpsim/tests/kernel/isolation.rs`, whose two expected failures now pass, and `shared_flags.rs`. The models of each of its tests that
names something passed the check before, but for the cache that another LP fills.

**Cost.** Processor time of a check, against the third fix: 0.7 times for `dragonfly.toml`, where nothing writes. With a cache, each batch is repeated in 8 states or more:
1.5 times for `corvane-1k.toml`, 2.5 for `hyperx-hot-spots.toml` (Zipf's weights), and 5.5 for `failing-link.toml` (detours; 114 s). Those were measured while states still differed by where their allocations lay,
which gave a cache that is filled once as many as a counter. Unoptimised, 100,000 events with such a cache take 44 s. A small model with a memo table
takes 1 s more. A call that starts a thread takes two forks. With another global allocator nothing is undone, and only the older orders are tried; no parallel run starts with one.

Most of that unoptimised time went to making a new `Effects`, with its two rings, for each repeated call, and the script of W11 ran out of its time. Now one is reused,
and wiped after each call, since a send writes to its ring's landing place.

**Fifth fix.** Two gaps were left: a costly cache was kept after 2 s, with any flag that came with it, and it was not seen what a call wrote that starts a thread or has the kernel
write into the model. Now the check passes no model that it has not tried. Such a call is made before the memory is protected, and the state that it leaves is always tried. A cache is
always undone. Where that is too much (33 such calls, or 16 GiB of caches of 64 KiB or more, in one batch) the model is named as one that can't be checked. Both limits are counts, so load changes no verdict.
The two expected failures of `shared_flags.rs` now pass, with two cousins.

**Cost of that.** The rules now say that `build` fills large tables, reads files and starts threads. A model that does those in handlers and gives the right result used to pass, and may now be
named, with that advice; it still runs. A small cache that is slow to fill is filled anew by each call, however long that takes, and the check says so after a minute. The network model's witness fills Zipf's weights and a
large graph's routes in `build`, and caches no detours. So those three are compared with the run's own cached answers, but not tried in other states; and the witness holds all of a graph's routes.
A check of the examples now takes no more processor time than with the third fix (`failing-link.toml`: 13 s), and that of W11's unoptimised model 10.8 s against 8.7 s. A graph of 12,000 routers with Zipf's traffic takes 70 s.

**What no finite check can find.** A check sees some runs of the model, and safe Rust may read the clock, a file or the machine's name. For any
finite set of runs, some model agrees in all of them and differs in the next. Likewise a hash map of two keys has one order in n processes,
one time in 2ⁿ⁻¹. And a handler may misbehave only in a state that a wrong guess leads to, of which there is no end.
Nor can it try each of the 2⁶⁴ values of a shared counter, at any one of which a call may differ.

**Checked independently.** The fourth fix, with sound models (caches, locks, channels, printing, files, rayon, threads, deep recursion, large allocations, panics), `ulimit -v`, an
unprivileged user and signals. It accused none, and left no process. But a state was skipped without a word if its caches together outgrew the check's heap; now it is entered unwatched
(`nor_do_caches_that_together_take_more_room_than_the_check_has`). And that heap did not reuse freed memory, so the fifth fix named a sound model; now it does
(`so_do_handlers_that_allocate_more_in_turn_than_the_check_has_room_for_at_once`). The fifth fix came out of this check.

**Checked independently.** The fifth fix and those two mends: the heap's search by reading, 127 random scenarios, traces, a failing link and large graphs. No built-in scenario was named, and
"can't be checked" is exit 1. But two models with a flag passed. In one, a call changed more than the check had room to list (128 MiB), and its state was dropped; now it counts as a call that can't be undone
(`nor_does_a_call_that_changes_more_than_the_check_has_room_to_list`). In the other, a large cache was kept in a state other than the built one; now that can't be checked either
(`so_is_one_that_it_fills_only_while_a_flag_is_up`). Nobody else has tried to break these two mends. Costs that were found: 8 messages on a graph of 30,000 routers take 2.9 GiB and 39 s to check on 4 cores,
against 0.2 GiB and 5 s before. And calls with threads count again in later batches, so a long run with only 30 was named as one that can't be checked, after two minutes.
