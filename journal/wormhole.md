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

**BookSim.** [The table](../docs/comparison.md#wormhole-switching) is of the first version, with nothing tuned. With one channel there is no choice to make, and saturation agrees within 0.4%. With four we carry 9.9% more.
BookSim's `wavefront` allocator, which like ours leaves no pair unmatched, closes that to 2%. The torus saturates 6% sooner than BookSim's. With `speedup = 4` it is 1%, which points at inputs that are out of step, but that was not measured apart.

**`idle_latency_ps`** is exact where links are equally fast. Otherwise it follows only a message's first and last flits, and misses a short last flit's wait behind the one before it.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Wormhole switching

With a `flit`, which is 16 B if any `buffer` is smaller than a packet, credits count flits and not packets. A packet's last flit may be short on the wire, but takes a whole flit's room.
Each flit is timed as a packet is above, so a credit's loop is 2 × latency + `delay` + one flit's transmission.

- Each channel of each input is a FIFO. A head is routed when it has come through the router's delay.
- It leaves on the free channel that has most room, of those that its class may take. So with several, a flow's packets can pass each other. The channel is free again once the tail has left.
- An endpoint's link has as many channels as the others, but for those of detours. An endpoint sends one packet of each priority class at a time.
- An output takes one flit at a time, and an input sends one in the time that the faster of the two links takes, divided by any `speedup`. The highest class goes first, and then the channel that has waited longest.
  One that has waited for 16 flits, or is of a higher class, keeps its input and its output from the others until both are free.
  Once 64 channels of a router have packets, a new head that has 16 ahead of it for the same output channels gets no turn until one of those has left, even if all their inputs are busy.
- A link loses or replays a packet as a whole, when its head leaves.

A packet waits only for the next buffer on its path, as it does when it is whole, so the verdict on deadlock is the same. `stalls`, queues and buffers count flits.
