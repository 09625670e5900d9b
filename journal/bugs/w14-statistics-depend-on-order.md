# W14: `Series` and `Max` depended on the order of events

**How it showed.** A series with two lengths of interval, and the `Max` of a type that is ordered by one of its fields, came
out otherwise in parallel. `--check-handlers` passed. `Min`, `Set` and the keys of `Keyed` had the same flaw.

**Cause.** `Series::containing` used the last interval again whatever its length. Of values that compare as equal, the others
kept whichever came first or last.

**Fix.** A series uses an interval again only for the length that found it. Of equal values, the one is kept whose saved bytes
have the least hash. What can't be made harmless, such as a `tally` that overwrites or a value that serde changes, is named: the
check adds all statistics up twice, once in order, and once backwards in many parts that go through serde.

**Test.** `model/tests/order.rs`, and `statistics_that_depend_on_the_order_or_do_not_come_back_are_named` in
`engine/tests/habits/losses.rs`.

**Cost.** A hash of a few bytes for each tie in `Max`, `Min` and `Set`, and for each `Keyed::at`. Their values must be
serialisable even outside statistics. The built-in models' figures are the same.

**Checked independently.** The statistics hold, but rows that `tally` numbered were not compared: see
`w12-shared-state-passes-the-check.md`.
