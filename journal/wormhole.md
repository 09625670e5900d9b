# Wormhole switching

**The problem.** A buffer had to hold a packet, so no network on a chip could be described. What matters there is that a blocked packet holds the links behind it, and that channels let others pass.

| option | |
| --- | --- |
| Cut a message into packets of one flit. | It could be done already. But nothing holds a channel, so the mesh saturates at 0.41 with deep buffers, and each flit has a header and a path of its own. |
| Book a train of flits ahead, as far as there is credit. | Few events with deep buffers, but wormhole routers have shallow ones, and a booked train can't share its link flit by flit. Not built. |
| **An event and a credit for each flit, in a third kind of queues.** | Routing, ports, credits, hellos and the reports are the credit router's. Such a router is not express and its endpoints have the multi-queue NIC, so the usual hop has no new test. |

A flit's hop takes 2.3 events with its wake-ups, on `examples/on-chip.toml`. An endpoint hears only of the tail.

**Channels are chosen for each packet.** Whole packets hash their flow over the copies of a class. A worm would then wait behind a blocked one while another channel stood empty, which is just what channels are there to prevent.
All copies of a class are one buffer in the graph of dependencies, and a head waits only for the class that routing gave it, so the proof is Dally and Seitz's unchanged. A packet that holds a channel and has no flit in that router
can always get one, since its head has left every buffer behind it.

**An allocator with no clock.** If each output picked for itself when it fell free, as the crossbar's do, a long packet could take its input again at the instant when it gave it up, and another channel of that input would never move.
So one list for the router offers turns, longest waiting first. Ports are out of step, so a flit's input and output may still never be free together. Reserving both at once would idle one of them for most flits, so only a flit that has waited for 16 does.

**BookSim.** [The table](../docs/booksim.md#wormhole-switching) is of the first version, with nothing tuned. With one channel there is no choice to make, and saturation agrees within 0.4%. With four we carry 9.9% more.
BookSim's `wavefront` allocator, which like ours leaves no pair unmatched, closes that to 2%. The torus saturates 6% sooner than BookSim's. With `speedup = 4` it is 1%, which points at inputs that are out of step, but that was not measured apart.

**`idle_latency_ps`** is exact where links are equally fast. Otherwise it follows only a message's first and last flits, and misses a short last flit's wait behind the one before it.
