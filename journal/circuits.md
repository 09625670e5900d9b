# Optical circuits

**The problem.** A circuit switch changes the wiring during a run, and routers know when. Topologies are formulas that can't change, and ports book their links ahead.

| option | |
| --- | --- |
| A graph and routing tables for each setting. | Paths would be shortest from their first router. But it works only on graphs, a packet changes tables on its way, and the classes of channel would need a new proof. Not built. |
| `link-down` faults, with a hello that takes no time. | Dark links would lose real greetings too, so one that is lit would stay dead until the next. Not built. |
| **A timetable of its own, which sets the ports' `dead` flags and feeds the map of detours.** | The detours' search, their classes and their part of the graph of dependencies already go by periods. No hop has a new test. |

The price is that a packet keeps to the topology's shortest paths until all its next hops are dark, so it may take more links than it needs. Among routers that are all wired to each other, which is the usual use, it does not.

**Packets that wait for a link which goes dark** could be let across, routed again, or lost. Letting them across would send light through a mirror that is moving. Routing them again would add dependencies that the proof does not have.
So they are lost, and `drain` stops routing to the link earlier, as an operator would. With twenty packets in a queue, no drain loses 19, and one of the queue's length none.

**Ties.** A packet and a router's own timer at one instant come in no fixed order. So a link is avoided from at least a picosecond before it goes dark, in the map of detours too.

The jams of the random scenarios light three links in five, four times over, and what `check` calls free must not deadlock.
