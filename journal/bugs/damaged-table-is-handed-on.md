# A host handed on a damaged or missing table

**How it showed.** Found by an independent check. The hosts finished while their launcher was away, and one host's table or summary was then damaged or removed.
The launcher took that host's files, though two others had sound ones, and exited with 0.

**Cause.** Only the verdict was checked. Whatever was in `tables/` was sent beside it, with no checksum.

**Fix.** A verdict gets a manifest among the receipts (`cluster/src/publishing/manifest.rs`): each table's name, size and whole hash. Only the tables that it lists are sent, and sender and receiver both check their bytes. The other files must match their receipts.
A launched host whose copy fails says so and goes on as if it had none, so another's is used, or the files are computed again. One that was started by hand says so, and is done: the change may be its user's.
A table that was left by a crash is replaced, since its receipt covers only its end.

The fix caused a bug, which an independent check found. A host that woke in a shared folder, where the run had finished and a file had been edited, saw no result. It computed the run again, and then failed or wrote over files.
So did the others if the user moved a table just as the leader published. Now a host that was started by hand says so and is done whenever it sees that: while it is idle, and before and after it publishes (`leave_if_over`).
And a follower that has the files already counts as a keeper only once all their bytes are checked.

**Test.** `cluster/handing_on.rs`, `damage_that_no_receipt_shows_is_neither_sent_nor_taken_nor_kept`, and `a_publication_with_a_missing_or_changed_file_is_not_handed_on`.
`a_user_may_edit_a_file_the_moment_that_the_result_is_there` guards what was legal before.

**Cost.** Each folder's tables are read once more as its verdict is written, and again when a host of several machines starts in a finished folder (twice, if by hand). A keeper that has them already reads them once more. A publication on the wire has a hash for each table.

**If every host's copy had changed,** the launcher kept trying for 15 minutes, since damage can't be told from an edit. A launched host that has computed the result again now renames such a file on its own disk, and writes a sound one.
Test: `last_files::a_table_that_is_damaged_on_every_host_is_made_again`, which was expected to fail.
