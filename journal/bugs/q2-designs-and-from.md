# Q2: designs and `--from` were misread

**How it showed.** A design's empty subtable was dropped, `faults.10` was applied before `faults.2` and so refused, and
`sweep … -- --from typo` ran from zero in silence.

**Cause.** Designs were flattened in the order of their keys' text, to the values that they held. A run whose folder has
its job does without its parent, and a sweep writes the job first.

**Fix.** Positions are applied in the order of their numbers. An empty subtable is refused, since it could mean the
defaults or no change. A new sweep checks `--from` before it starts.

**Test.** `a_design_adds_to_a_list_in_the_order_of_its_numbers_and_has_no_table_that_is_dropped` and
`a_sweep_from_a_folder_that_holds_no_run_is_refused` in `crates/warpsim/tests/queue/studies.rs`.

**Cost.** None.

**Checked independently.** Empty designs, and keys that a design and `--vary` both set. Nothing broke. A mistyped `--from` still goes
unnoticed in a folder that already has a sweep, whose results are the same without it.
That now gets a warning.
