# Sizes were read a thousand times too small

**Found by** independent tests of the readers.

**How it showed.** Under `KB,CDF`, 100 was 100 bytes. `64.000` was 64 in a table with tabs and decimal commas. ns3-rdma's `500000 2 7.5` was two bytes at 7.5 s.

**Cause.** Each reader looked for one sign of the doubt: a heading that begins with `size`, semicolons, a point in the fifth field.

**Fix.** A unit in the line above a distribution is read, or the file is refused. A point is doubted wherever a column that is read has a decimal comma, and in whole numbers between tabs.
A list of flows is refused if a port is none, or if every size is below its start. One such flow is not enough, since a list drawn from a distribution may have a flow of one byte at 2 s.

**Limit.** Of a list of messages that is read in several pieces, only the first was searched for decimal commas: [that is mended](files-misread-in-silence.md).

**Tests.** In `table_files.rs`, those of points, of units above a distribution and of flows with stops, which failed before the fix.

**Cost.** A table that has commas inside cells is read twice.

**Checked independently.** The first fix took the title `Flows under 10 KB, web search` for a heading in kilobytes, which was a new wrong result. It also looked at only one line.
A unit is now read only from what is plainly a column's name, and a hint in any line above is refused: `a_title_changes_no_size_and_a_hint_at_a_unit_counts_in_any_line_above_the_rows`.
