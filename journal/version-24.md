# The model's version 24

These fixes change the warnings of some results, and so raised the version from 23. No figure or digest moves.

| fix | what moves |
| --- | --- |
| [N2](bugs/n2-idle-network-called-saturated.md), short overloads | A stream of up to 100 messages from each source gains `not_steady` if the load on its busiest link is within chance of all that it can carry, or its hosts can't keep up. The text about queues that have not settled changes. |
| N2, full wires | A stream as short, whose first messages are still on the wires, has `not_steady` in place of `saturated`, unless it overloads a link beyond chance or waits at its sources. |
| N2, several streams | A short stream beside a longer one, or one with larger messages, may have `not_steady` in place of `saturated`. Streams that overload hosts together, or a link that the window mostly does not measure, gain `not_steady`. |
| N2, no trend | Under `minimal`, `spray` and `valiant`, a stream of any length gains `not_steady` if a link was offered more than it can carry. |
| N14, one packet's wait | A run gains `window_limited` if its round trips were late by up to a packet on each link, and loses it if the window covers a slower link that its flows can't avoid. The text gains a sentence. |
| [N14](bugs/n14-ethernet-windows.md), a slower link | A lone job loses `window_limited` if its busiest link would not let it end 5% sooner. |
