# `buffer_limited` was wrong both ways

**Found by** an independent test of warnings.

**How it showed.** It blamed buffers on a full link whose eight channels covered its round trip. It was silent about a starved flow if an unrelated link was full for longer.

**Cause.** It reckoned with one channel, and held the starved link against the busiest of the whole network.

**Fix.** The rate that a link reached shows how many channels it used at least. It is blamed only if those are too few, and always if it ran at just their rate.

**Test.** `buffers_are_not_blamed_if_the_channels_in_use_cover_the_round_trip` and `buffers_are_blamed_though_another_link_is_full_for_longer`.

**Cost.** None. A starved link that is idle between bursts is still held against the busiest one.
