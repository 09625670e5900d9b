# H15: tasks of one sweep died on a beginning that another had removed

**How it showed.** Of six tasks that shared a sweep, one exited with "No such file or directory".

**Cause.** The first task to finish removed the beginning's folder while another was claiming it, and any error there
ended the sweep.

**Fix.** A beginning only saves time, so one that can't be claimed is passed over. It is removed only under its claim,
and not computed again once its runs are over.

**Test.** `a_folder_that_cannot_be_written_stops_only_what_it_is_for` in `crates/warpsim/tests/queue/studies.rs` makes
the claim fail without a race.

**Cost.** None.

**Checked independently.** By its script and by reading. Nothing broke.
