# N7: the idle latency was too short where bandwidths differ

**How it showed.** The only message in a network of 100 Gb/s endpoints and 400 Gb/s switches had a slowdown of 1.5. A
lone flow that its window held to a third of its link got no `window_limited`. Store-and-forward was up to 6% off, and a
path of more than 256 links was cut short.

**Cause.** `idle_latency.rs` and `round_trip.rs` each had a formula for one bandwidth. Both left out the wait before a
faster link, and the round trip also left out storing and forwarding.

**Fix.** One function, `idle_latency::along`, follows a message's first and last packets link by link, as the routers
do. The idle latency and the round trip both use it. `shortest_path::links` gives the whole path in order; in a graph it
finds the rest of a long path by one search, and not by a table at each router.

**Test.** `idle_network::a_lone_message_takes_exactly_its_idle_latency`, `a_path_of_any_length_has_its_idle_latency` and
`a_small_window_is_named_where_bandwidths_differ`, in the network suite.

**Cost.** `idle_latency_ps` rises where bandwidths differ, and for a short last packet under store-and-forward. The
estimated round trip rises there too, and so do the lengths of the runs that `saturate` chooses. No event changes.

**Checked independently.** Lone messages in varied networks, on a flow's one path, took exactly their idle latency. Nothing broke.
