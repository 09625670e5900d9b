# A Chakra trace before a very large one was no part of its job

**Found by.** An independent test of traces.

**How it showed.** Two traces came to over 256 MiB. After the first was replaced, `run`, a what-if and a sweep all gave the old trace's figures, with status 0.

**Cause.** When binary files passed the limit, those that were held were dropped. A hash was noted only if a file was read again.

**Fix.** Each held file is replaced by its hash at that moment (`add_binary` in `scenario/files.rs`).

**Test.** `traces.rs`: `a_chakra_trace_that_comes_before_a_very_large_one_is_a_part_of_the_job`.

**Cost.** Up to 256 MiB is hashed once more. A result that 0.2.0 stored without that hash opens with a warning that names the file, since nothing can show whether it has changed.
