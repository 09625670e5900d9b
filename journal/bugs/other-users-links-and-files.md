# Other users' links and files, under names that nobody had listed

**Found by** independent tests as two users, and one of backups.

**How it showed.**

| case | test |
| --- | --- |
| A link `dealt/shelf` in a sticky folder made a sweep delete runs in its owner's private home. | `traps.rs` |
| A checkpoint planted there was resumed from, and the sweep published a p99 of 2,500 µs for 2.3. | `another_jobs_checkpoint_under_the_runs_own_names_is_not_resumed_from` |
| `report`, `verify` and `--from` followed links among a colleague's checkpoints, and waited on pipes there. | `traps.rs` |
| `trace` wrote through a colleague's link. | `traps.rs`, `a_trace_goes_through_a_users_own_link_or_pipe_but_through_no_link_in_the_run` |
| `trace` read linked tables, and drew a restored partial table as the whole run. | `no_trace_is_drawn_from_linked_tables_or_those_of_a_backup` |
| Python followed every link, waited on pipes, and read such a table too. | `python/tests/test_files.py` |
| Another user's `.table` let a sweep make all its runs, and then fail. | `a_sweep_whose_table_another_user_blocks_is_refused_before_its_runs` |
| One user's `join` kept another's out of a scratch folder. | `a_machine_passes_over_the_subfolders_that_another_user_has_taken` |
| A colleague's job could name a file of mode 0640 as its trace, whatever its group. | `a_colleagues_job_can_name_no_file_that_only_another_group_may_read` |

**Cause.** The guards were optional, and went by lists of names. A checkpoint said which file it was, but not whose.

**Fix.** [One way into a folder](../folders.md). `trace` opens its run as the other readers do. A sweep tries its table's lock before its first run.
