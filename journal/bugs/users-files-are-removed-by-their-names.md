# Edited reports and users' folders were removed by their names

**Found by.** An independent test of the guards on folders, and then a reading of every `remove_*` and `rename` in the source.

**How it showed.** `report` and `--overwrite` destroyed notes in `report.html`. `--overwrite` emptied a project's own `launcher/log/`, and `saturate --hosts` its `dealt/0/`.
The reading added `hosts/N/control/`, any name that began with 32 hexadecimal digits in a host's folder or among the receipts, `dealt/N/probe`, a user's `launcher/run-id` at a launch, and all of `hosts/` and `launcher/` in a sweep's run.

**Cause.** There were three ways to remove a run, each with its own list of names, and each removed whole folders. A page counted as warpsim's if it had the brand.

**Fix.** There is one way, `directory::remove_files_of_run`.

- Outputs go by their receipts.
- The page's last line is a hash of the rest, since a colleague who draws it can't write among the receipts. A page that has the brand and no such line is renamed, not removed.
- A host's or a launcher's folder must show that it is one, by its note of its inode or by a folder of checkpoints. Then only the exact names that such a process writes are removed, and none recursively but the checkpoints' folder (`run_folder/clearing.rs`).

The other removals in the source are of drafts, whose names have a random number; of single files in a host's or a launcher's folder, or in a store's; and of a dealt run's folder whose result is found damaged as it is sent.

**Test.** `folders/overwrite.rs`: `an_edited_report_is_neither_replaced_nor_removed`, `a_report_from_before_pages_had_receipts_is_set_aside`, `overwriting_leaves_users_files_that_are_named_like_a_hosts_or_a_launchers`,
`a_launch_is_refused_if_a_users_file_has_the_name_of_a_launchers`, `a_search_on_several_machines_leaves_the_users_files_there`.

**Cost.** An edited page of an unfinished run stays when the run ends. A file that a user puts inside a folder of checkpoints still goes with it.
