# A number slid into an empty cell among spaces

**Found by** an independent test of the readers.

**How it showed.** A link with no bandwidth and a length of 3 ran at 3 Gb/s.

**Cause.** A short row that reached the last column that is read was taken to lack only remarks.

**Fix.** An aligned row must stand under its own names. Any other is refused if its last cells also fit later columns of the full rows. Those are now read only when a row is in doubt.

**Tests.** `a_number_does_not_slide_into_an_empty_cell_among_spaces`.

**Cost.** An unaligned row that leaves off a last column of numbers is refused.

**What is left.** Without alignment or any full row, nothing shows a gap.
