# W12: the check missed some of what saving loses

**How it showed.** A `#[serde(skip)]` counter that only `finish` read, and a lossy `pack` of an event that only `start` sent,
passed `--check-handlers`. A rollback or a resume then changed the result.

**Cause.** The check compared a state's saved bytes and what its handler did, and never called `finish`. It tried only the
events that handlers sent, and compared them by their `Hash` alone.

**Fix.** It compares what `finish` gives for an LP and for its saved copy: for all at the end, and for one after every 61st
event, for the sake of partial results. Where a handler fails, the two must also print alike. The events of `start` are tried
too, events are also compared by their saved bytes, and the repeated call gets the event as it comes back from its trips.

**Test.** `engine/tests/habits/losses.rs`. A skipped field that nothing reads still passes.

**Cost.** The check is slower. Other runs are not touched.

**Checked independently.** These cases hold. Other habits passed the check: see `w12-shared-state-passes-the-check.md`.
