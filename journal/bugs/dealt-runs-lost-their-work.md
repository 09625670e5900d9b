# Dealt runs started from zero, and finished ones were deleted or computed again

Independent tests of sweeps on many machines found these, but for those marked †, which a reading of the code found. [One design](../one-shelf.md) closes them.
The tests are in `crates/warpsim/tests/queue/keeping.rs`, or are unit tests of `study/src/remote`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One changed byte in the sweep's copy spoiled all later copies. | The shelf checked lengths, and a listed file was never sent again. | It is a store, and reads its files again. | `a_row_that_changes_in_the_sweeps_copy_is_sent_again` |
| † An older copy could replace a newer, or delete another's upload. | Only the sender compared times. | The shelf keeps the two latest. | `a_new_machine_goes_on_from_no_earlier_than_any_copy_that_was_reported_made` |
| A sweep on one machine ignored the copies in its folder, and † a dealt one the checkpoints of such a sweep. | Each kind of start had its own place. | Both look in all. | `a_run_that_was_dealt_goes_on_on_the_sweeps_own_machine`, and the next |
| Machines behind tunnels made their copies on their own disks. | A keeper was an address. | A call names the keeper's id. | `a_shelf_refuses_a_call_that_is_meant_for_another_machine` |
| A machine that got SIGTERM while its sweep was away left with the only checkpoint. | It ignored a new link once it was leaving. | It calls until it is heard. | `a_machine_that_is_told_to_end_while_its_sweep_is_away_waits_to_hand_over` |
| A waiting run's copies stayed on machines when the sweep stopped, or left with them. | Nothing moved a keeper's copies. | They are called in, or offered. | `a_sweep_that_is_stopped_calls_in_the_copy_of_a_waiting_run`, and the next |
| The first machine back after an outage started another's run from zero. | A copy that was out of reach for an instant counted as none. | The run waits, or starts again. | `a_run_waits_a_while_for_the_machine_that_has_its_only_copy`, and the next |
| Taking a line out of the hosts file hid every host's checkpoints. | A host's folder had its line's number. | It has its name. | `a_host_keeps_its_checkpoints_when_its_line_of_the_hosts_file_changes` |
| A search deleted the runs that machines kept for a sweep. † A sweep that ended deleted other sweeps' copies, and those of its failed runs. | A study took all that a machine had for its own. | It removes only what is over. | `a_search_leaves_the_run_that_a_machine_keeps_for_a_sweep` |
| A restarted search failed on a copy that was past its stop. | Two attempts at a trial had one name. | Each draws its own. | Only the script. |
| A search for a rate dealt its finished runs again. | It did not look for a verdict. | It does. | `a_search_for_a_rate_deals_no_run_that_it_has_finished` |
| Adding `--seeds` repeated every run of a scenario with no `seed`. | The default was written into the scenario, which changed its hash. | A seed that changes nothing is left out. | `adding_seeds_repeats_no_run_of_a_scenario_that_names_no_seed` |
| † A dealt `--sequential` run started from zero on another machine. | The mark of its interruption was not copied. | It goes with the record. | `a_sequential_run_that_is_handed_over_goes_on_elsewhere` |
