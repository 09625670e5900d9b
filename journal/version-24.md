# The model's version 24

These fixes change some results, and so raised the version from 23. Only the last two move figures and digests, and no kept result has a graph or Ethernet.

The four kept results were run again with `--sequential` on `b5d9d73`, and are the same bytes. The model's later fixes concern only Ethernet.

| fix | what moves |
| --- | --- |
| [N2](bugs/n2-idle-network-called-saturated.md), short overloads | A stream of up to 100 messages from each source gains `not_steady` if the load on its busiest link is within chance of all that it can carry, or its hosts can't keep up. The text about queues that have not settled changes. |
| N2, full wires | A stream as short, whose first messages are still on the wires, has `not_steady` in place of `saturated`, unless it overloads a link beyond chance or waits at its sources. |
| N2, several streams | A short stream beside a longer one, or one with larger messages, may have `not_steady` in place of `saturated`. Streams that overload hosts together, or a link that the window mostly does not measure, gain `not_steady`. |
| N2, no trend | Under `minimal`, `spray` and `valiant`, a stream of any length gains `not_steady` if a link was offered more than it can carry. |
| N14, a fixed window | Under `uet` with no congestion control, a run loses `window_limited` if its windows were not full. |
| N14, one packet's wait | A run gains `window_limited` if its round trips were late by up to a packet on each link, and loses it if the window covers a slower link that its flows can't avoid. The text gains a sentence. |
| [N14](bugs/n14-ethernet-windows.md), a slower link | A lone job loses `window_limited` if its busiest link would not let it end 5% sooner. |
| [Trees that are given as graphs](bugs/trees-given-as-graphs.md) | A graph whose shortest paths have no valleys has one class of virtual channel. Its inventory falls, its congested runs change, and it loses the warning that it may deadlock. |
| [Many flows under `rccc`](bugs/many-flows-under-rccc.md) | A flow whose request is unanswered while others of its NIC are answered late asks less often, and is not given up. Large bursts end sooner, and lose nothing. Requests carry their time, which moves digests, and their paths under a routing that does not keep flows together. |
