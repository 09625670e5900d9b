# S2: links in a folder were followed

**How it showed.** Resuming a colleague's run emptied the file that `hosts/0/machine` pointed at, and `report` copied the reader's
secret into a page that all could read.

**Cause.** Files were opened by their paths.

**Fix.** `store/src/own.rs` opens a path a step at a time, never follows a link at its end, follows another user's link only to
that user's files, and checks what it has opened. Folders that the object store and etcd use by path are checked when a host
starts, and are made sticky if others may write in them. A `sweep.json` may list no run outside its folder.

**Test.** `folders/other_users.rs`: `no_link_among_a_runs_files_is_written_through`,
`a_colleagues_results_can_be_read_and_lead_to_none_of_the_readers_files`.

**Cost.** `hosts` can't be a link to another disk. The owner of a folder above the run's can still move it, and what a user's
`umask` lets others write, they can change. A run's part of a `--store` must be its
user's own too, and it takes over no other user's checkpoints, but for a what-if.

**Checked independently.** The owner of the folder above swapped a live run's folder for their own, and the run went on storing and pruning there.
A host now looks each second and before each commit, and stops with status 2:
`a_run_stores_nothing_in_a_folder_that_another_user_puts_in_the_place_of_its_own`.

**A swap just after a look** still got the next write: a link took a checkpoint into the user's home. Where another user can change a folder above, a run now holds its own open and uses it
through `/proc` (`store/src/held.rs`). Refusing such folders would have shut out project folders. Tests: `a_run_writes_nowhere_else_if_a_stranger_swaps_its_folder_just_after_it_has_looked`,
`a_run_in_a_colleagues_project_folder_is_like_any_other`. Such a run stops if its folder is moved, and a host's log has the path through `/proc`.

**Checked independently.** A swapped `--store` took checkpoints into the user's home, and a swapped sweep a `failure.txt`. Both are now held too: `folders/swapped_folders.rs`.
A store may be wiped or mounted again, so before each write its path is made to lead to whichever folder of the user's own has its name. Every way of running was tried
as an ordinary user in a colleague's folder, and showed no path through `/proc` but in a host's log.
A later check found that a launched host which was slow to start named its folder by the path through `/proc`. It now gives the name: `a_folder_that_is_held_is_waited_for_by_its_name`. So did a real one, which waited for its port.
