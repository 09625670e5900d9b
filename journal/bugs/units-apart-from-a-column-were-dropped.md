# A unit in a title, a comment or a column of its own was dropped

**Replaced** by [readers that do not guess](../declared-tables.md).

**Found by** an independent test of the readers. 0.2.0 had it too.

**How it showed.** Under `# times in us, sizes in kB`, a list of messages sent 30 bytes for 30,000, with no warning. So did a column `unit`, in a distribution too.

**Cause.** Only the reader of distributions looked for units above its rows, and no reader for a column of them. [Edge lists had it too](units-in-other-words-were-dropped.md).

**Fix.** `table_file/unit_hints.rs` finds both. A list of messages is refused at the first bare number that such a hint puts in doubt. It takes only a unit that follows the column's name or the word `unit`.
A first version took any word after `in`. An independent test showed that it refused `# link latency in ns: 500`, and missed `# units: bytes, us`.

**Tests.** The last two of `crates/network/tests/network/table_doubts.rs`. That of refusals failed before the fix.

**Cost.** Such a file needs its units in the heading.
