# `saturate` took a transient for the limit

**How it showed.** Found by an independent tester of the clients and connectors. A handshake of 20 µs, which costs no throughput, lowered the answer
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

**Beside a job that ends,** the answer still depended on `--messages`: short runs gave the limit beside the job, and long ones the limit without it. Now a load that is carried while a job ends too soon
is run again with more `iterations` or `requests`, as streams are made to last. A brief job is waited for. Tests: `a_job_that_ends_too_soon_is_repeated` and `a_brief_job_is_not_repeated`.
A run of two iterations still gave 0.50 for 0.82, since queues had not settled, so a small `--messages` now leaves room for 64: `a_short_run_is_not_judged_by_a_jobs_first_bursts`.
All that costs one or two more runs at each load that is carried, and the answer is now the lower of the two.

**Open.** A trace has no key that repeats it, and how long it takes is known only from a run that outlasts it. The answer beside one that ends still depends on `--messages`, as its note says:
`the_limit_beside_a_trace_does_not_depend_on_the_length_of_the_runs`.
