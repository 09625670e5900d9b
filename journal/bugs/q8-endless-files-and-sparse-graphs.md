# Q8: an endless file, and a graph with gaps, used up memory

**How it showed.** `check /proc/self/pagemap` read until memory ran out. So did `explain` on a graph of two routers,
numbered 0 and 65535.

**Cause.** Only devices were refused, and the kernel's files pass for plain ones. A graph's path tables were all made
ahead if routers times links was small, though each has a row for every router.

**Fix.** A plain file may hold at most 16 MiB more than its size says. Tables are made ahead only if routers times
routers is small too.

**Test.** `input_without_end_is_refused_before_it_fills_the_memory` in `crates/warpsim/tests/kernel/bad_input.rs`, and
`a_graph_with_gaps_in_its_numbers_is_explained_in_little_memory` in `crates/warpsim/tests/explain`.

**Cost.** None.

**Checked independently.** Endless files held as a scenario, a graph, a distribution, designs and a hosts file.
