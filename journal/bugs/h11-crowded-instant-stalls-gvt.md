# H11: a crowded instant stalled GVT

**How it showed.** With 60,000 events at one instant, a parallel run made no progress for many times as long as the
sequential one took.

**Cause.** An event that sends another within its quantum ends a streak. To find where the next must stop, the quantum looked
through its remaining events one by one, which is quadratic.

**Fix.** They are sorted, so it is a binary search.

**Test.** `engine/tests/crowded_instant.rs`.

**Cost.** None.

**Checked independently.** The script holds, and the tickets are in the order that the search assumes.
