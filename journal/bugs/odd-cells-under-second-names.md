# Odd cells and hints at a unit were passed over in silence

**Found by.** An independent test of the readers. `#REF!` or `10Gbs` under `Port Speed` gave that link the default bandwidth. Sizes under `# in units of 1 KB` or `kbits,cdf` were taken for bytes.

**Cause.** A name such as `lat` may be a latitude, so each cell was judged by itself. And a unit that follows a number was always taken for that number's.

**Fix.** A column that has a speed or a latency for one link must have one for all, or an empty cell. A line that speaks of units or of multiplying hints at every unit in it, and multiples of bits are hints too.

**Test.** `a_column_that_has_a_speed_or_a_latency_for_one_link_must_have_one_for_all`, and four more cases of `a_title_changes_no_size_and_a_hint_at_a_unit_counts_in_any_line_above_the_rows`.

**Cost.** Such files are now refused.

**Checked independently.** It also refused `# unit: bytes, mean 1.7 MB`, any title with `multiple`, and a column `line_rate_pct`. Now only `units of`, `multiply` and `multiplied` count, and a heading's unknown unit only in brackets. The tests have those cases.
