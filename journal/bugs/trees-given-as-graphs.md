# A fat tree that was given as a graph needed five channels

**How it showed.** With `virtual_channels = 1`, [BookSim's fat tree](../comparisons-again.md#booksim) was warned that it may deadlock, which paths that go up and then down can't.
By default its inventory counted five channels. Both were so on `d49f008` too, but since [N10](n10-channels-that-are-not-counted.md) its packets also used more than one.

**Cause.** Every graph was given a class for each link of its depth, whatever its paths needed. And ranks that rise from router 0 make a valley of the way down to it and up again.

**Fix.** A graph first tries two other rankings: by distance from the routers that have endpoints, and falling from router 0. If under one of them no shortest path between endpoints
has a valley, it keeps that one and has one class. Otherwise it is ranked as before. Faults have no say, so what-ifs are not affected.

**Test.** `deadlock::a_tree_that_is_given_as_a_graph_needs_one_channel_however_it_is_numbered` and `booksim::the_fat_tree_has_one_buffer_at_each_port_as_booksims_does`, in the network suite.
Of 400 random graphs, 318 were given one class, and the waits of none of those could form a cycle.

**Cost.** Such graphs have fewer buffers, so congested runs on them change. Building a graph takes a search from each router with endpoints, of which those with the same neighbours count as one.
It is left out if those searches times the links exceed 2²⁸. The warning still says "may" of other graphs that can't deadlock, as of 20 among those 400.

**Checked independently.** 562 random graphs that were given one class were jammed, with parallel links, uneven links, endpoints on inner routers, several components, links that fail and each
rule that a graph allows. None deadlocked or lacked a channel. Paths go by hops alone, waypoints are refused on a graph, and detours take classes of their own, which are counted.
