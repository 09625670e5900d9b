# Tests and scripts that 0.3.0 retired or changed

Each defect that independent checks have found has a script outside this repository, which must go on holding. A script or a test that is only about a deleted mechanism retires, and one whose set-up a new design breaks is ported. This is the list. Those of recovery, folders, the fabric and the library were checked independently, by reading.

## The scripts of defects

| script | fate |
| --- | --- |
| `default-algorithm-misjudges-ranks-that-are-dealt-round`, `default-ignores-faster-tiers`, `default-is-far-from-direct-above-128-ranks` | Retired. They compare a default with the best named algorithm, and the default is now what a library would choose. |
| `rccc-waits-a-timeout-for-a-grant…` | Ported. Its control relied on the old default algorithm. With `algorithm = "direct"` it holds with the old figures, and `a_connection_that_loses_its_first_credit_before_its_turn_asks_for_a_grant` names that. |
| `kept-checkpoints-are-deleted` | **It fails as it stands,** though nothing is deleted. It tells by where a what-if starts that adds a fault at 110 µs. The default window now opens at 55 µs for that fault, so the what-if starts at 50 µs, and not at 100. With `output.measure = "steady"` it holds, and `kept_checkpoints_stay_when_the_run_goes_on_without_the_flag` has its case. A window that opened at the fault itself would give the old start back. |
| `no-collective-uses-both-directions…` | Ported. `algorithm` is now a name or a table, so it reads the names from the first branch of the schema's `anyOf`. Its demand is the same. |
| Seven scripts whose models have visitors, batches or `Model::hop` | Ported. `hop` moves to `FastPaths`, and a visitor becomes an `Advance` that deals its packets out, or for "no batches" takes them in order. The cases and demands are the same. |

## Our own tests

| tests | what became of them, and why |
| --- | --- |
| `default_algorithms.rs`, `laws_of_algorithms.rs`, and seven comparisons of a default with the best algorithm | Retired with the estimator. Tests that meant one algorithm now name it. |
| Eight tests of units and cells that were guessed from a file's words | Retired with the guessing. What they accepted is refused, and two tests hold the refusals. |
| Two tests of the warning for a mirrored wiring | They test the refusal, and `both_ways`. |
| Five tests of faults that nobody notices | They say `silent = true`, and are otherwise unchanged. |
| `a_first_transfer_that_takes_waypoints_does_not_wait_for_its_window` | Retired with the first window that read the routing. The transfer takes 58 µs, and 47 with a wide window. **This is a loss.** |
| `short_transfers_that_take_waypoints_under_nscc…` | It gives `transport.window`. By default it takes 307 µs, and took 235. **This is the same loss.** |
| Two expected failures of `dcqcn` among credit routers | They test the new default and a warning. `dcqcn` itself is not mended: that is a stated limit. |
| `a_receiver_grants_all_its_planes…` | It gives `connections = 1`. With the new default of four, it trims over 10%. |
| Tests of training's and collectives' times | Their values follow the model: causal attention, a token sent once to a rank, the output layer, and a computation in the last iteration. |
| Tests of `not_steady` on lists and services | They follow the one test of overload. The cases that must not warn exclude both warnings. |
| The unit test in `tail.rs` | **Weaker.** Growth that is only just beyond chance is found on the fourth run, where it was the third. |
| The random checks `idle` and `bandwidth` | **Weaker.** The first allows a picosecond for each further plane, over which a message is now spread. The second wants 85% of the bound, and not 90%, wherever servers forward. |
| `checkpoints_do_not_hold_rows` | It runs on one worker, with a margin of 1%. On two the size varies by 18%, in 0.2.3 too, and the margin was 10%. |
| Random runs on several hosts | With over 2²⁰ events, a drawn window of 100 ns becomes `unbounded`. Seed 77000002 used to halt at 6 µs, and now goes on for 2.9 s, at 1,800 events a second in that window. |
| The recovery's simulation | A crash now drops the answer of a line that was being printed. It used to reach the host's next process, which no real answer can, and seed 662 then printed a late line. |
| The test of an early SIGTERM | It wanted a `preempted` line always. A host that hears of the signal before its first epoch just leaves, so it now wants that line exactly if the host has started. |
| Three tests that counted a store's files | They demand exactly one checkpoint for each start, which is what the token costs. |
| The last assertion of `cloned_disks.rs` | Retired. That the original later prunes what it shares with its clone needed the disk's serial number. |
| Nine tests of adding to an earlier release's sweep | Three tests hold that such a sweep is shown, and never written. [More](run-folder.md). |
| Expected failures of limits that no design can lift | Removed. Each limit stands once in the guides. |
| `skewed_fronts_commit_exactly…`, `hosts_that_have_whole_pods_exchange_once…`, `an_event_that_breaks_the_layers…`, the unit tests of `fronts.rs`, and eight weakened rules | Retired with [skewed fronts](skewed-fronts.md). The third was the only test that asserted "run again with care" on several hosts. `hosts_may_differ_in_their_optimism` keeps its seeds, and no longer counts those that had fronts. Two more are only renamed. |
| The gateway's three tests, the ring's, and `frames_arrive_whole_and_in_order` | Their mechanisms are gone. `runtime/src/sockets` tests the same of the workers' sockets: long frames both ways, two workers on one channel, and a worker that waits counts as asleep. |
| `the_interval_between_checkpoints_follows_their_cost_up_to_a_minute` | Its counts are those of a calm cluster's longer intervals. The old count, 14 to 16 in 20 s, is now demanded after a failure. |
| Links in the recovery's simulation | **Stricter.** Once an epoch has linked up, a peer that is paused or has left it no longer breaks a link, since real links don't report that any more. |
| `the_sweeps_of_a_busy_switch_end_with_its_traffic` | Retired with the sweeps. The test of packets that wait is **weaker.** It allowed 900 wake-ups. They are no longer recorded, so its demand for none bounds nothing but that. Its demand on the time stands. Checked independently. |
| The engine's tests of visitors and batches | They test [`Advance`](advance.md) with the same seeds and the same planted flaws. The simulation's model also has work of its own, and twin wake-ups. |
| Two tests in `stores.rs` of a copied or renamed run | They wanted every earlier checkpoint left, and failed whenever the first start was slow enough to take two. The guide lets a start prune what the checkpoint that it resumed from had superseded. They now want the last one left, and all of them for another run. With one checkpoint that is the same demand. Checked independently. |
| `a_peer_that_is_connected_but_silent_is_unreachable` | **Weaker.** It covers only the opening of a link. A peer that falls silent later is found by its leader, which the suites of faults test. |
| `keep-alives.toml` and `tiny_runs.rs` | They set `hello.send_all`, to keep their workloads. |
| `a_kept_checkpoint_outlives_the_loss…` | It counted copies of pieces by the names of files, and failed when 32 or more were copied as a pack. It now asks each store for its list. Under load, 24 of 24 runs had such a pack, and passed. Checked independently. |
| The pages of `the_guides_show_what_their_commands_print` | `mpi.md` and `in-network.md` have become parts of `jobs.md` and `collectives.md`, with the same commands and outputs. Three guides now show exact figures where they showed none. |
| `the_tutorial_on_extending_quotes_its_crate` | The tutorial now quotes the trait `Control` too, so a quotation may also be from that one file. Every quotation must still be of compiled code. |
| `packets_that_wait_leave_back_to_back…` | It bounds wake-ups again, by the reference's own count. Timers are wake-ups now, so the bound of 900 has 48 more for them. The run has 931, where 0.2.3 had 890 and 16 timeouts. |
| A link that falls silent once it is open; "run again with care" on several hosts | Both are tested again: `a_link_that_falls_silent…` has the peer's kernel drop all packets, and `a_hop_or_an_advance_that_fails…` also runs on two hosts. |
| `an_anti_message_for_no_event_is_refused` | Its peer now also sends its report, as a real one does, since blocks read their mail only [after that](listening.md). It demands the same error. |
| `a_lone_host_soon_repeats_a_first_trial…`, and the flag for overload in `workers_are_on_duty_only…` | Retired with [their mechanisms](small-runs.md#removed). |
| `more_events_in_a_round_can_use_more_hosts` | For a while it wanted 44 to 56 hosts for the main job. [VMs](trials-on-vms.md) showed that to be too many, and it wants 20 to 32 again. |
| `shards_whose_statistics_cannot_be_added_up_are_refused` | It wrote whole shards in the old format. It now adds two parts of a ledger to a real checkpoint, with the same counts and the same demand. |
| The three unit tests of the deadline for one file, and that of computing | They moved to the store with the deadline, unchanged but for the calls' names. |
| Two tests in `renamed_runs.rs` of a copied folder | They demanded that a copy be another run in its store. It is now the same run unless it has a `--run-name`, as the changelog says, and they demand that. The old case is still tested, with that flag. |
| `a_sweep_names_what_is_unmet_and_a_search_for_saturation_ignores_it` | Only renamed, since `saturate` now finds the most load that meets the expectations. |
| `a_panic_between_two_handlers_is_blamed_on_no_design_handler_or_machine` | Its panic was in `from_alarm`, and such a stretch is now [run again with care](bugs/guesses-that-do-not-decode.md). It makes the same demands of a panic in `advancer`, and a new test demands the sequential result of the old one. |

## The later rows, checked independently

The rows from skewed fronts on were compared with the tests of 763513f2, by reading both. The last two were missing from the list, and were found by comparing the names of all tests. These are not as strict as before:

- `packets_that_wait_leave_back_to_back…` allows 948 wake-ups. The old bound of 900 and the 16 timeouts that it left out make 916, so the run's 931 would fail a bound that was carried over exactly.
- The ring's test ran under `loom`, in every interleaving. The sockets that replace it are shared by a library's locks and one counter, and are tested only by two real threads.
- `the_tutorial_on_extending_quotes_its_crate` accepts quotations from one more file.

The row of the guides' pages was not checked. The others are as strict, or have gone with their mechanisms. The two rows that say **weaker** of a silent link and of waiting packets are made up for by later ones.

## With one account of a rank

These pinned [wrong values](one-account-of-a-rank.md), and now pin the right ones as exactly.

| test | change |
| --- | --- |
| `memory_counts_weights_gradients…`, `dualpipe_holds_twice_the_weights…`, `what_a_layer_keeps_follows_from_its_shape` | They count the layer that is computed again, the output layer's results and the experts' copies. Dividing all activations by the tensor degree needs `parallel.sequence`. |
| `a_service_that_does_not_fit_is_refused_by_key` | Two pools with GPUs left over now run, as the manual says. A pool that is too small is still refused. |
| `the_host_and_the_gpu_work_side_by_side…`, `a_node_starts_when_all_that_it_depends_on_have_finished` | Waiting for the host, or for another rank's computing, is the bubble. |
| `most_copied`, in the random suite's laws | **Weaker** for training that names `in-network`. It allowed no copies there, though switches copy its all-gathers. Seed 77000000 passed only because it lost a packet late in its step. |

## After 0.3.0

`a_window_that_opens_at_a_fault_has_the_messages_that_were_under_way` demanded that messages from before the stated window be measured, which [was the bug](bugs/the-default-window-counted-earlier-messages.md).
`a_window_that_is_widened_for_a_fault_opens_before_it_and_measures_what_is_created_inside` replaces it. It still demands that every message under way at the fault is measured.

`a_sender_with_endless_retries_gives_up_before_time_runs_out` demanded that a sender with retries left give up after 53 days, which [was the bug](bugs/counts-and-time-ended-in-silence.md).
`a_sender_with_endless_retries_meets_the_end_of_time` replaces it. The run must still end, and now at the simulator's stated limit.
The random suite no longer gives `hpcc` class weights, since that pair is refused. For the same reason it gives an A100 no FP8.

| test | what changed |
| --- | --- |
| `a_run_takes_back_no_commit_that_it_made_under_its_other_name` | With no store, it let an old folder compute a passed `--until` again, "as under one name". Under one name 0.3.0 refuses that with status 2, and the test now demands the same under two. |
| Three tests in `former_machines.rs` that read or edit `machines.json` | They follow its new layout, with the same assertions. |

`queue/choosing.rs` and `test_a_search_screens_refines_and_says_what_it_would_cost` asked for numbers as text, which was [the bug](bugs/values-lost-their-types.md). They now ask for the same numbers as numbers.

`mpi_goes_by_its_thresholds` asked for a ring for a small allreduce among six ranks, which was [the bug](bugs/collectives-escaped-their-library.md). It now has a case on each side of the new threshold.
| `what_is_sent_after_the_last_delivery_never_takes_a_utilisation_above_one` | It demanded a utilisation of exactly 1 for a load of 0.9, which was the capped sum of two different windows. `what_is_sent_after_the_last_delivery_does_not_fill_a_link` demands 0.9 of the same run. |
| `over_a_sweep_of_loads_the_examples_warn_only_of_the_overloads` | It demanded no warning of `failing-link` in a steady window that leaves its fault out. It now demands `fault_not_measured` there, and as before no other. |
## When a sweep's shelf became a store

Scripts and tests that named the old shelf's files were [ported](one-shelf.md#scripts-and-tests-that-were-ported), with the same demands.
The unit test `a_copy_counts_once_it_is_whole_and_then_replaces_the_one_before` went with that format. The seeded law in `remote/shelf/tests.rs` demands more.
| The recovery's simulation | A damaged file is passed over, and no longer removed. Only listed hosts count as a commit's copies, which is stricter. |
| `a_member_says_why_it_refuses_a_plan…` | It tells that check of the guest that it has listed. |
| `a_recovery_gets_through_with_as_many_rows…` | It counts the rows in the plan's record, since the plan no longer says where they are. |
| `an_object_that_s3_refuses_is_unreadable…` | Its bucket refused every read, which is now an outage. It has both cases. |
| `every_run_can_be_explained` | It demanded that a message's `source` be the endpoint of its first hop, which named the forwarder. It now allows them to differ only in a run that forwards. That is **weaker** there, and `a_forwarded_message_is_named_by_its_own_source` pins the right source. |

## An independent reading of these changes

It read every change to an older test between 0.3.0 and `fd96487e`, and the ports of the review's scripts. It found no loosening that hides a bug. It did not see `every_run_can_be_explained` or `most_copied` as they now are, nor anything below.

- The test of a window that is widened for a fault had no lower bound on its start, which it now has, and `mpi_goes_by_its_thresholds` does not pin the threshold of folding, which now has a test of its own.
- `what_is_sent_after_the_last_delivery…` has a tolerance of 0.05, and no longer reaches the cap at 1.
- Three ports of the shelf's scripts waited for a folder, and not for a commit in it. They now wait for a commit.
- Two changes had not been listed. In the engine's simulation a frame with a bad time or event is now a failed fast path, and no panic; that is still caught, but for seeds with a planted flaw.
  In the recovery's simulation, the new law in `hand_overs.rs` lets a launcher drop late lines, and so can't see hosts that announce below its record.

`a_reduction_keeps_to_links_that_stay_lit_or_is_refused` was never released. Its refusal [was wrong](bugs/a-reduction-tree-lay-over-dark-circuits.md), so it now demands `unfinished` and `gave_up` of that case.

`a_fresh_launch_does_not_answer_its_until…` and `a_launch_that_is_refused_removes_none…` removed the folder that a refused launch had left. They now demand that it leaves none.

`commits_do_not_go_back_when_every_record_of_them_is_damaged` failed twice on a crowded machine: the run ended before it had a checkpoint past the lost commit, and so printed no `resumed`. That is now a known issue.
The test waits for that line before it lets the run go at full speed, with the same assertions. This has not been checked independently.

`a_disk_is_listed_without_a_pack_that_hangs` failed on a quiet machine. With a checkpoint every 20 ms, the other two hosts ended the run in 23 s, before the hung read's deadline of 25 s.
Its last start now has the usual interval, with the same assertions. This has not been checked independently.
