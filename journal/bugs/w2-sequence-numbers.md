# W2: running out of sequence numbers was called a bug of the design

**How it showed.** Two traffic entries that together sent over 2³² packets from one endpoint ended with status 3.

**Cause.** Each entry is checked alone before the run, and the endpoint returned an ordinary `Impossible`.

**Fix.** It returns `Impossible::limit`, which every engine turns into status 1, as it does the end of virtual time. The limit is in
`docs/results.md`. The fuzzer no longer accepts a verdict for it: only this limit, as a limit.

**Test.** `running_out_of_sequence_numbers_is_no_verdict_on_the_design` in `crates/network/tests/network/instants.rs`.

**Cost.** None. No figure moves.

**Checked independently.** The script and the fuzzer's rule, which admits this one limit and no verdict. Nothing broke.
