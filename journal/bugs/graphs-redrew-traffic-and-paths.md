# An unused link redrew a graph's traffic, and renumbering its endpoints redrew its paths

**Found by** the laws on random fabrics. Either change acted as another seed would.

| cause | fix | test, until then an expected failure |
| --- | --- | --- |
| Random numbers went by an LP's place, and a graph's LPs are clustered by all its latencies. | They go by the order that the graph would have with equal latencies. | `the_length_of_an_unused_link_does_not_redraw_a_graphs_traffic` |
| The hashes for paths, channels, planes and entropies took the file's numbers. | They take an endpoint's position: `layout/addresses.rs`. | `renumbering_a_files_endpoints_draws_no_other_paths` |

**Cost.** Results move once, as by another seed, for graphs with unequal latencies between routers, or whose endpoints don't count from 0 without gaps. The latter pay two look-ups for each hash, which was not timed.

## Not fixed

With unused links of 5 and 300 ns among its choices, the law still broke for one seed of 103. Probably two events of one picosecond changed places, since the engine breaks such ties by the senders' LPs.
A fix would need keys that go by another number than the LP's, or a layout that ignores latencies and so loses its lookahead. Neither was tried.
The expected failure is `an_unused_link_that_is_the_shortest_breaks_no_tie_another_way`.
