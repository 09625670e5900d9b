# Q11: panics on bad input, and exit 0 with nothing written

**How it showed.** A mistake past column 65,535 and a range with 70,000 decimals panicked. `schema` and `check` exited
with 0 when their output could not be written.

**Cause.** Rust's formatting takes no wider field. Every error of standard output was ignored, as suits a run's
progress.

**Fix.** A mistake in a very long line is given by its line's number, and such a range is refused. A command whose
answer is its output fails if that can't be written, unless its reader has gone.

**Test.** `a_mistake_far_along_a_line_is_refused_like_any_other` and `a_command_whose_answer_cannot_be_written_fails` in
`crates/warpsim/tests/kernel/bad_input.rs`, and `a_range_with_countless_decimals_is_refused` in `sweep/axis.rs`.

**Cost.** None.

**Checked independently.** Long lines in scenarios, designs and `--set`, and odd ranges: none panicked. Commands whose answer is also
in a file still exit with 0 if their output is lost.
That found that `explain`, `--help` and others still exited with 0, so the rule now holds for every command but `run` and `host`.
