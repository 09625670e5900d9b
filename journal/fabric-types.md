# A model for each kind of fabric

**The problem.** One `Event` and one `Device` served credit routers and Ethernet. The engine's narrow lane turns a header back into one kind of packet, so frames could not use it, and a frame could not grow without slowing the main job.

| option | |
| --- | --- |
| `Network<F>`, generic throughout | Every report, proof and traffic pattern would be compiled twice, and every handler's signature would change. |
| Two enums of events, with the common ones nested in each | Each use of a timer, a manifest or a greeting changes, and has two tags to test. |
| **One design, and two thin models of it.** `Event<P>` is generic over the packet, which names the fabric's own signals. | Only hosts, hellos and the scale-up switch become generic. This is in the tree. |

A `Network` is now a `Design`, which picks its model once it is built. Every model is its own design, so users' programs did not change. The digests of 13 scenarios were the same afterwards.
The engine is compiled once more. The split was not timed by itself.

Both kinds of port hold a `LinkEnd`, with the booking, the faults and the meter's state, and the hello protocol works on that.

**A wrong turn.** The first version bounded shared code by the trait of devices, whose methods name a host's state, which in turn names that trait. The test for circles of imports refused it. Shared code now knows only
`AnyNetwork`, which says what a model's events are.
