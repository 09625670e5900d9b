# N6: the default `base_rtt` missed the longest path

**How it showed.** On a 16 × 16 torus it was that of 8 hops of 16, and a lone flow was 29% too slow.

**Cause.** It tried 17 destinations, all from the first endpoint.

**Fix.** A breadth-first search finds the longest of all shortest paths to a router. It is done for every router while that looks at
under two million links, and otherwise three times, each from the furthest router of the last. That is exact in the regular topologies,
but may fall short in a large irregular graph.

**Test.** `the_base_round_trip_is_that_of_the_longest_path` in `ethernet_nics.rs`.

**Cost.** Default windows, queues and timeouts grow where the path was missed. Building a fabric takes a few searches more.
Each asks for a router's next hops at many of its links, which is slow where those are thousands of ports. For a dragonfly of four groups, `check` went from 0.03 s to 0.09 s
with 512 routers in each, from 0.4 s to 2.4 s with 2,048, and from 6.6 s to 88 s with 8,192.

**Checked independently.** Lone flows in six topologies and in small random graphs. Nothing broke. Large irregular graphs were not tried.
