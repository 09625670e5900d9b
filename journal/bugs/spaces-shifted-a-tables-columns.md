# Tables that spaces part were read in the wrong columns

**Replaced** by [readers that do not guess](../declared-tables.md).

**Found by** an independent test of the readers. 0.2.0 had it too.

**How it showed.** Under `From To Link Speed` every speed was dropped, and a run came out 3.5 times too fast. An empty latency made the speed a latency. R's numbers of rows became endpoints. None had a warning.

**Cause.** Spaces show no empty cell, and part `Link Speed` in two. A row that was shorter than its heading was read by places all the same. A list of endpoints may have many numbers in a row.

**Fix.** `table_file/spacing.rs` refuses a short row among spaces, in every kind of table, unless it has one meaning. Under one name, two columns of which the first counts up are refused.
Keeping the empty cell of a double space was weighed and dropped: in a table that was aligned by hand it would lose a value in silence.
An independent test found that the first version refused a row of `id from to note` without its note, and missed the labels of a sorted frame. A full row now shows that each name is one word.

**What is left.** See [the gap in a row](a-number-slid-into-an-empty-cell.md).

**Tests.** The first three of `crates/network/tests/network/table_doubts.rs`. The two of refusals failed before the fix.

**Cost.** `0 1 500` under `from to latency_ns bandwidth_Gbps` is now refused.

The same test saw that a column `Rank No.` was ignored. It now gives the order, as `rank` does.
