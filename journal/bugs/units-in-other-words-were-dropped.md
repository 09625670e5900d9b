# A unit was dropped if its comment was worded otherwise

**Replaced** by [readers that do not guess](../declared-tables.md).

**Found by** an independent test of the readers.

**How it showed.** Under `# times in us, 4 ranks` or `# microsecond timestamps`, times were picoseconds.

**Cause.** A unit counted only after the column's name, above the rows, and with no number after it. Cycles were no unit, and no reader of links looked at a field `unit`.

**Fix.** `unit_hints.rs` looks at punctuation, at a unit before the name or alone, at counted units and at the first row's comment. `fields.rs` refuses a unit that a link's bare number is not read in.

**Tests.** The last three of `table_doubts.rs`.

**Cost.** Such files need their units in the heading.

**What is left.** Comments below the first row are not searched.
