# Errors at `close` were ignored, and `explain` hid failed writes

**How it showed.** Each write, sync, close and rename of each command was made to fail in turn. After a failed `close`, a result, a table, a report or an example was left cut short, with status 0.
`explain` ended with status 0 and without its files after any failure. Pieces, checkpoint files and records held, and so did every buffered writer's last flush.

**Cause.** Dropping a file ignores the error. `explain` took every failure for a colleague's folder.

**Fix.** Files are finished with `sync_and_close`, before they get their names. Commands whose answer is their standard output close a copy of that too, which is when NFS reports.
`explain` prints its answer and exits with 1, unless the folder may only be read.

**Test.** `folders/failing_writes.rs`.

**Cost.** None. Logs and the file of `WARPSIM_TIMELINE` are still not checked when they are closed.

**Checked independently.** Where `explain` could not write anyway, it failed if the owner's explanation was private or edited, or had no receipt. Now it tries to write first:
`a_colleagues_run_is_explained_whatever_has_become_of_their_own_explanation`. A read-only mount held.
