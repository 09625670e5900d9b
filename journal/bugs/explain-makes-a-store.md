# `explain --store` made a folder that was not there

**How it showed.** In an independent check, a mistyped `--store` left an empty folder of that name. Likewise `verify`, `report`, `explain` and a what-if made any of a run's
folders of checkpoints that were missing, as empty ones are after some kinds of copying.

**Cause.** Readers opened a store as writers do, and that makes it.

**Fix.** They use `Store::existing` and `SharedStore::existing`, which make nothing. A store that is not there holds no checkpoint, as before.

**Test.** `folders/readers.rs`.

**Cost.** None.

**Checked independently.** `explain` and `verify` work on a read-only mount, and the tests hold beside the receipts.
