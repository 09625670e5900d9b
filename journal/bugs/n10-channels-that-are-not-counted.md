# N10: runs used more virtual channels than were counted, or than there can be

**How it showed.** A ring round a failed hub passed by default, with five channels in its inventory, and deadlocked with
no warning when given five. A ring of 1,100 routers that was numbered in zigzag deadlocked by default.

**Cause.** A packet's class rises at each valley of the routers' numbers, and a file can number them so that every other
router is one. By default a detour took as many channels as it liked, but the inventory counted three.

**Fix.** A graph ranks its routers itself, by depth and then by a search within each depth, so long paths have few
valleys whatever the file's numbers. The run notes the most channels that a detour needed. The inventory counts those,
and if the routers have fewer, the result has the warning `too_few_channels`.

**Test.** In the network suite: `deadlock::a_long_ring_does_not_deadlock_however_it_is_numbered`, and
`the_channels_that_detours_use_are_counted_and_a_lack_of_them_is_named`.

**Cost.** Packets take other channels in graphs, so congested runs on them change. `buffer_bytes_per_router` of a result
can exceed that of `check`. There is a new warning. A ranking by the links that fail was rejected, since a what-if with
another fault would then differ from time zero. That ranking gave a fat tree valleys, which is [mended](trees-given-as-graphs.md).

**Paths of 255 valleys.** A graph can be devised whose shortest paths need more channels than a router can have. Classes stopped rising at 255 in silence, for
detours too. Now that class never has a channel to itself, so a run that reaches it gets `too_few_channels`
(`a_shortest_path_with_more_valleys_than_there_can_be_channels_is_named`). The default is thus at most 255 channels, as the key is, and not 256.

**Checked independently.** 141 networks with dead links, each rerun with the channels of its inventory, with one fewer and with more. The first gave the same figures, and the second a warning. Nothing broke.

**Checked independently.** The count of paths of 255 valleys changed no inventory and no warning in 200 runs of every topology and routing, with and without dead links. Nothing broke.
