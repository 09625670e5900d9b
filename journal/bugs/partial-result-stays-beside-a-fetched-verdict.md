# `partial.json` stayed beside a fetched result, and Python gave it as the result

**How it showed.** A run on other machines had stopped at `--until`, and was resumed. Its launcher was killed after the result had come and before a host had
finished. The same command said that the run was over, and `partial.json` stayed for good. Python's `Run.result` then gave those early figures with no warning.

**Cause.** A process that computes the verdict removes the partial result first. One that is sent the verdict removed it only as it exited.
Python looked for `partial.json` before `result.json`.

**Fix.** `PublicationWriter::finish` removes it before the verdict is written. Python prefers `result.json`.

**Test.** `publication_writer::tests::a_verdict_that_is_copied_takes_the_place_of_a_partial_result`, and in Python
`test_a_partial_result_is_never_taken_for_a_finished_runs`.

**Cost.** None.

**Checked independently.** Only a file with a receipt is removed, and a user's own `partial.json` beside a result was kept.
