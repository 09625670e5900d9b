# An unused link redrew a graph's traffic, and renumbering its endpoints redrew its paths

**Found by** the laws on random fabrics. Either change acted as another seed would.

| cause | fix | test, until then an expected failure |
| --- | --- | --- |
| Random numbers went by an LP's place, and a graph's LPs are clustered by all its latencies. | They go by the order that the graph would have with equal latencies. | `the_length_of_an_unused_link_does_not_redraw_a_graphs_traffic` |
| The hashes for paths, channels, planes and entropies took the file's numbers. | They take an endpoint's position: `layout/addresses.rs`. | `renumbering_a_files_endpoints_draws_no_other_paths` |

**Cost.** Results move once, as by another seed, for graphs with unequal latencies between routers, or whose endpoints don't count from 0 without gaps. The latter pay two look-ups for each hash, which was not timed.

## A very short unused link

With unused links of 5 and 300 ns among its choices, the law still broke for 22 seeds of 1,500. There were two causes.

| cause | fix |
| --- | --- |
| Events of one picosecond went by their senders' LPs, and the short link gave the switches other LPs. That mattered for flits and for reductions. | A model may give a `TieOrder`, and a graph gives the order that it would have with equal latencies. An LP's own events and its packets then come first, and the others follow by their senders' places in that order. |
| Under `rccc`, a receiver stopped granting when a connection's closing notice came. How soon that comes follows from the network's shortest link. | It stops once the connection's own idle path would have brought the notice. |

The law now holds for 3,000 seeds. A layout that ignores latencies was not tried, since it would lose its lookahead.

**Tests.** `an_unused_link_that_is_the_shortest_breaks_no_tie_another_way`, and `a_link_that_no_packet_takes_changes_nothing_whatever_its_rate_and_length`, whose seed 461 has the second cause.

**Cost.** Every graph's digest moves, and its figures can move as by another seed. Figures under `rccc` can move a little, and each of its connections has one more event. Each send that is no packet or credit has one more branch, which was not timed.

**Left.** By a reading of the code, the notices between a job's ranks and those of lost packets also take a time that follows from the shortest link. The law has neither, and no case was built.
