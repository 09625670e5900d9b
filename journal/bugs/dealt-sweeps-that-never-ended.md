# Dealt sweeps never ended, or failed sound runs

Independent tests of sweeps on many machines found these, but for those marked †, which a reading of the code found.
The tests are in `crates/warpsim/tests/queue/keeping.rs` and `crates/study/src/remote/dealing/tests.rs`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A machine whose link kept breaking ended the sound machine's attempt each time that it began to send its files. | An attempt won when its files began to arrive. | It wins when they are in. | `a_run_whose_files_are_on_their_way_is_raced_even_by_a_machine_that_has_had_it` |
| A machine that had once had a run never raced it. | It was taken to have lost. | Others only go first. | The same. |
| † A challenger that made no step kept others out, and a run whose copy took over 8 s was never raced. | Neither had an end. | The first is ended. A copy's age counts from its end. | `a_challenger_that_never_makes_a_step_is_ended` |
| A run that killed its machines was dealt for ever. | A lost machine counted against nothing. | Losses with no new checkpoint count. | `a_run_fails_if_it_kills_every_machine_but_not_because_one_machine_keeps_dying` |
| A finished sweep left its machines waiting. | It listened only if it had a run to deal. | It listens for longer than a machine pauses. | `a_finished_sweep_lets_a_waiting_machine_go_and_that_leaves_the_folder_it_was_given` |
| A machine gave up a quarter before its `--patience`. | It counted pauses that it had shortened. | It counts what it has slept. | Only the script, since it is timed. |
| Large runs failed on small machines beside a large one. | Any run fitted an idle machine. | It does only if it fits no other, and a failure there blames no run. | `a_run_goes_beyond_a_machines_memory_only_if_no_other_has_enough` |
| A design bug in one run deleted the trace under the others. An old trace on a host failed every run. | Large files were trusted unchecked, and removed on suspicion. | They are checked by hash, and replaced by a rename. | Only the scripts, which need 256 MiB. |
| A damaged file in a machine's folder failed its run for good. | The run took it for a user's. | The machine clears all but the checkpoints. | `a_run_whose_folder_on_a_machine_is_damaged_is_made_again_there` |
| A sweep with more cores than open files gave its runs up. | Each run under way holds a lock. | It starts only as many as its limit allows, and a run that meets the limit all the same waits. | `a_sweep_with_more_cores_than_open_files_makes_fewer_runs_at_a_time` |
| † A sweep with no machine waited for runs that another process had finished. | It looked only once it had room. | It looks while it waits. | `a_sweep_with_no_machine_ends_once_another_process_has_made_its_runs` |
| † A process that was stopped while it waited for another's estimates picked finalists from a part of the ranking. | Those runs did not count as left. | They do. | None. |
