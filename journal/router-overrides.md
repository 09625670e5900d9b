# Switches that differ

**The problem.** Real leaves and spines are different chips, but `[router]` was one design, which the hot paths read from the network. A sender needs its *neighbour's* delay and buffer, since it schedules the arrival
after that delay, and counts the credits.

| option | |
| --- | --- |
| Each router has the number of its design. | A sender would have to look its neighbour's up, which is a cache miss for each hop. Not built. |
| Each port has the far delay and buffer. | A port is one cache line, with no byte to spare. Not built. |
| **A link's kind says which variants of router it joins.** | Ports already find their latency, buffer and ECN thresholds by that kind, and the delay fits in the same line. The topology is wrapped as for `links.slow`. |

An Ethernet switch keeps its dynamic threshold and PFC's offsets beside the size of its pool, which it had anyway. The lookahead goes by the least delay of any router.

A wrapped dragonfly loses its inlined routing, as it does with `links.slow`. Whether queues are private or shared stays the same for all switches, since `admit` branches on it, and so do the defaults of marking and of timeouts.
