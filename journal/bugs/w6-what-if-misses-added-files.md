# W6: a what-if missed files that were added or removed

**How it showed.** After ranks' files were added to a Chakra trace, or removed from it, `--from` published the old
trace's result.

**Cause.** Only the files that both jobs had were compared. No key shows how many files a trace has, or whether its
optional `.json` is there.

**Fix.** Any difference between the two sets of files makes the run start from zero.

**Test.** `a_what_if_notices_that_files_of_a_trace_have_come_or_gone` in `crates/warpsim/tests/traces.rs`.

**Cost.** A what-if that adds late traffic with a file of its own now starts from zero too.

**Checked independently.** By its script and by reading. Nothing broke.
