# `saturate` took a transient for the limit

**How it showed.** Found by an independent check. A handshake of 20 µs, which costs no throughput, lowered the answer
from 0.99 to 0.25. Beside a second stream of load 0.5 that ended in mid-run it was 0.68, and with a link that is repaired it went by `--messages`.

**Cause.** The least length of a run left out the time that messages spend in hosts. And a load was judged while other traffic and faults came and went.

**Fix.** The least length includes that time. Streams beside the first last as long as it does, and the stops are counted from the last fault, repair, start or burst.
A change that is too late to wait for is refused. The answer has a note on each of these, and on a job that ended during the runs, whose length can't be known or set.
The three cases give 0.99, 0.45, and 0.855 at both lengths.

A first try counted from the end of a burst, and said 0.65 for 1: while the burst's messages leave a queue, the stream's take their place. It is now given as long again.

**Test.** `a_handshake_that_costs_no_throughput_does_not_lower_the_limit` and the three after it, in `crates/warpsim/tests/queue/studies.rs`.
`a_search_takes_no_overload_for_a_load_that_is_carried_and_leaves_no_run_out` relied on this bug: its light loads were carried only because their runs outlasted
an overloaded second stream. That stream is now overloaded only beside a heavy first one. The assertions are the same.

**Cost.** Runs are longer by the wait, and carry the other streams throughout. A scenario with a very late fault is refused, where it had the limit without that fault.

**Beside a job that ends,** the answer depended on `--messages`: short runs gave the limit beside the job (0.48), and long ones the limit without it (0.996). A note said so at first, but a script reads only the number.
Such a search is now refused (`a_search_in_which_another_job_ends_is_refused`). A job that is over before the stream is judged, or that outlasts every run, is still allowed.

**A fix that failed.** A load that was carried while a job ended too soon was run again with more `iterations` or `requests`, as streams are made to last. A brief job was waited for, and a run left room for 64 iterations.
An independent check found answers that were far more wrong than before, so all of that was undone:

- A job that was over before the stream began was repeated too, which gave 0.044 for 0.96. Test: `a_job_that_is_over_before_the_stream_starts_does_not_lower_the_limit`.
- The senders of a broadcast, reduce, gather or scatter wait for nothing, so more iterations made one burst as long as the run, and no load was carried.
- Beside a job with long iterations or pauses the answer still depended on `--messages` (0.49 or 0.70), and the note no longer said so.

Repeating a job changes the scenario in ways that the search can't foresee, and a trace can't be repeated at all.
