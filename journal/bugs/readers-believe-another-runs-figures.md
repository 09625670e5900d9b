# Readers took another run's figures for a folder's own

**Found by.** The project's own records, and independent tests of sweeps and of `--overwrite`.

**How it showed.** In four ways.

1. `report` and `explain` believed a `result.json` that had been copied into a stopped run's folder.
2. With `sweep -- --overwrite` and an edited scenario, one table and one mean had two designs.
3. An `explain` that outlasted an `--overwrite` put the old design's explanation in the new one's folder, with a receipt.
4. A sweep that ended after a later command with more values wrote its own, shorter table over that one's.

**Cause.** Each checked whose the folder was at its start, if at all, and not when it read or wrote.

**Fix.** In the same order:

1. A verdict without a receipt is refused if the folder has any receipt of its job's (`provenance.rs`). A run leaves one as it claims its folder. A copy that has none can't show either way, and gets a warning.
2. A sweep checks each run's job as it reads its row, and does not pass `--overwrite` on.
3. `explain` and `report` keep `job.json` open, look before and after they write, and take their file back if it has been replaced.
4. Under the table's lock a sweep reads `sweep.json`, and writes the table of the runs that are listed there.

**Test.** `folders/provenance.rs`: `another_runs_verdict_is_neither_reported_nor_explained`, `a_run_that_is_replaced_during_its_sweep_gives_no_row`, `a_run_gets_no_explanation_or_report_of_the_one_that_it_has_replaced`,
`a_sweep_that_ends_last_writes_the_table_of_the_last_command`.

**Cost.** One more empty file for each run, not synced. A sweep hashes each `job.json` once more. A result that its user has edited can be reported on only in a copy without `warpsim-receipts`.

**Checked independently.** Another run's tables, summary or explanation were still drawn in silence. They now get a warning, since they may as well be the user's own additions: `a_report_warns_of_another_runs_tables_or_summary`.
A sweep's report drew a run that `--overwrite` had replaced, which is now refused. One that is removed and made again by hand is still drawn.
