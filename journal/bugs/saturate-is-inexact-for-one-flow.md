# `saturate` was up to a tenth too high where one flow sets the limit

**How it showed.** The guide admitted an error of about 7% there, though the bounds are within 5%. In 300 searches of a model of one queue, the middle 90% of the errors ran from −2.6% to +9.5%, and the worst was 15%.

**Cause.** A usual run has 400 messages of that flow. Their random arrivals vary by 5%, which can hide an overload or feign one, and the first run that showed no growth ended the test.

**Fix.** While at most eight flows wait, and for as long as a flow near its limit does, the runs go on doubling until one flow's noise is 1.3%. That takes up to 16 times the usual length, unless the overload is clear sooner (`sweep/tail.rs`).
In the model, the middle 90% now lie within about 3.5%, and the worst within 6%. Eight real searches for a limit of 0.736 were off by −2.7% to +5.7%, and are now off by −1.9% to +3.5%.

**Test.** `the_limit_of_a_single_flow_is_found_to_within_five_percent`, in `crates/warpsim/tests/queue/studies.rs`.

**Cost.** Such a search takes two to four times the processor time, and so does one on a network of a few dozen endpoints with a small `--messages`.
There the longer runs can also lower the answer a little: one switch with 8 endpoints and `--messages 1000` gives 0.934, where it gave 0.958.

**What failed.** Asking for a wait of 0.6 standard deviations before going on left one search in twenty more than 5% too high, so it is 0.2. And the added runs at first had the strict test of the backlog.
Each was one more chance for that to err, which gave 0.926 where 0.958 had been found for a limit of 1. In those runs only a clear growth now counts.
