# W8: a failed listing published a result without tables

**How it showed.** One `opendir` of `tables` failed on a host. The launcher got `result.json` and no table, and exited with 0.
Likewise a run exited with 0 at `--until` when `partial.json` could not be written, or its checkpoint could not be read.

**Cause.** `Publication::read` took a failed listing for an empty folder, and a failed `stat` for a missing file.
`partial::publish` turned every error into a warning.

**Fix.** Both pass errors on. A host that can't read its files fails, is started again and sends them. A run whose partial result
can't be made exits with 1, and the same command makes it. Only hosts that were started by hand, and that each hold a part of the checkpoint,
still say so and exit with 0, as does a model that can't sum up an unfinished run.

**Test.** `publication::tests::a_file_or_a_folder_that_cannot_be_read_is_not_left_out`, and in the cluster suite
`failing_calls::a_run_fails_if_its_partial_result_cannot_be_made_and_the_same_command_makes_it`.

**Cost.** Exit status 1 where there was a warning.

**Checked independently.** Two cases with `--store` broke. A launcher that had not mounted it failed at every `--until`, so three hosts
now read each file there and send its part (`a_launcher_that_has_not_mounted_the_store_writes_the_partial_result`). Hosts started by
hand wrote no `partial.json`, in silence, if the first was down, so the leader writes it too
(`hosts_that_were_started_by_hand_write_the_partial_result_though_the_first_is_down`).
A second check, with a store and two, three and five hosts, launched and started by hand, broke nothing.
