# Large designs had no verdict on deadlock

**Found by** a reading of the journal.

**How it showed.** Of 40 large designs with one to three channels, 15 had no verdict. One was a torus of 200 × 200 with one channel.

**Cause.** A search that can't be finished tried only the first few destinations, which are neighbours and close no long ring. A graph of over 256 MiB was not searched at all.

**Fix.** Such a search also tries destinations from all over. A graph that is too large is cut down to its first routers, among which any cycle is a real one. Ten of the 15 now have a cycle.

**Tests.** `a_large_design_with_one_channel_gets_a_verdict`, `a_cycle_round_a_long_ring_is_found_in_a_torus_that_is_too_large_to_search_whole`.

**Cost.** A search that finds nothing takes up to twice the steps.

**What is left.** The other five are a wiring of 12,000 routers from a file. A walk to a single destination needs every router's table of paths, which alone is beyond the limit of steps. No fix was tried:
`a_large_graph_from_a_file_gets_a_verdict` is expected to fail. Nor can a part of a graph prove that there is no cycle.
