# Q5: files stayed that were no longer true

**How it showed.** A `report.html` stayed beside a later diagnostic, and a `saturation.json` beside a later sweep. With `--until`
before the measuring window, the window in `partial.json` ended after it. `examples` kept files that a full disk had cut short.

**Cause.** Nothing withdrew a report, the two commands shared folders, the window was never moved back, and examples were written
in place.

**Fix.** A report is removed when the verdict first comes. A sweep refuses a search's folder. A window that has not begun is shown
as empty, at `until_ps`. An example appears whole or not at all.

**Test.** `folders/stale_files.rs`, and `a_search_and_a_sweep_keep_out_of_each_others_folders`.

**Cost.** A report that compared an unfinished run with others must be drawn again.

**Checked independently.** A sweep's report stayed beside a later table. It is now removed: `a_sweeps_report_goes_when_its_table_changes`.
