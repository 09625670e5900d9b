# Large designs had no verdict on deadlock

**Found by** a reading of the journal.

**How it showed.** Of 40 large designs with one to three channels, 15 had no verdict. One was a torus of 200 × 200 with one channel.

**Cause.** A search that can't be finished tried only the first few destinations, which are neighbours and close no long ring. A graph of over 256 MiB was not searched at all.

**Fix.** Such a search also tries destinations from all over. A graph that is too large is cut down to its first routers, among which any cycle is a real one. Ten of the 15 now have a cycle.

**Tests.** `a_large_design_with_one_channel_gets_a_verdict`, `a_cycle_round_a_long_ring_is_found_in_a_torus_that_is_too_large_to_search_whole`.

**Cost.** A search that finds nothing takes up to twice the steps.

## Wirings from a file

The other five were a wiring of 12,000 routers from a file. A walk to a single destination asked for every router's table of paths, which alone is beyond the limit of steps, so the search did not begin.

**Fix.** One breadth-first search from the destination gives all routers' ports towards it (`deadlock/ways.rs`). Wirings of every size are walked that way, and no table is made.

**Test.** `a_large_graph_from_a_file_gets_a_verdict`, which was an expected failure.

**Measured.** A ring of 17,000 routers, a torus of 110 × 110 and a random wiring of 12,000 were each checked with one to four channels. Eleven of the twelve had no verdict, and seven of those now have a cycle. A random wiring of 3,000 has the four verdicts that it had.

**Cost.** Those checks take up to 4 core-seconds longer, in a development build against a release.

**What is left.** Only a walk to every destination proves that there is no cycle, and on such wirings that is beyond the limit. So the ring with two to four channels, and the random wiring with three, are still "not proved free".
`a_large_graph_from_a_file_is_proved_free_with_few_channels` is expected to fail. Walking many destinations at once, as bits, was not tried.
