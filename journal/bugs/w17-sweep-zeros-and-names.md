# W17: a sweep averaged unmeasured latencies as 0, and pooled two designs

**How it showed.** `summary.csv` had a mean that was a fifth too low, and one row for the designs "1.1" and "1.10".

**Cause.** `result.json` had zeros for an empty histogram. A design's name was parsed like a key's value, so both became
the number 1.1.

**Fix.** Each figure of an empty histogram is null, and so is left out of a mean. A name is text in the tables, in the
report's chart and in Python.

**Test.** `a_latency_that_a_seed_did_not_measure_is_left_out_of_the_mean` and
`a_designs_name_is_text_and_never_a_formula` in `crates/warpsim/tests/queue/studies.rs`.

**Cost.** The format of `result.json` changes: `min`, `mean`, the percentiles and `max` of a latency may be null.

**Checked independently.** Designs named "1e3", "1000", "true" and nothing at all, and a window after all traffic. Nothing broke.
