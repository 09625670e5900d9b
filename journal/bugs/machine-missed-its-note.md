# A machine that missed a move never got its note

**How it showed.** It was an admitted gap, which an independent test reproduced: a second without logins, and then an old launcher's disk, took commits back.

**Cause.** A machine was forgotten at the first commit without it, with or without its note.

**Fix.** It is then [owed](../places.md) one, which every launch tries to deliver.

**Test.** `machines_that_were_down_as_the_run_left_them_get_their_notes_later` in `crates/warpsim/tests/cluster/places.rs`.
