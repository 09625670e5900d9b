# Priority classes on credit routers: a copy of every channel

**The problem.** A credit port books a packet on its link as soon as it has its credit, however far ahead, which is why [a hop costs two events](router-events.md). Nothing can overtake
a booking, so an urgent packet waited behind all the bulk traffic that was there before it. Classes were not to slow a scenario that has none.

| question | options | choice |
| --- | --- | --- |
| Do classes share buffers? | Priority at the outputs alone; or a copy of every virtual channel for each class. | Copies. With shared buffers, an urgent packet waits for room that a low class holds, at every hop. With copies, each class is also as free of deadlock as it is alone. |
| Where does a packet carry its class? | A new field; or the low bits of its channel's number. | The channel. A packet keeps its size, and credits need no change. A class has 128 channels at most with two classes, and 32 with eight. |
| How is a packet overtaken? | Cancel bookings; or book only when the link is free. | The latter, in `router/egress.rs`, and only if there are several classes. A cancelled booking would have to recall an arrival and a credit that have been sent. |
| Which NIC? | Add queues to the plain one; or use that for several planes. | The latter, which had several send queues already. |

Only the chosen options were built.

**What it costs.** On `corvane-1k`, with the RPCs in a higher class than the uniform stream:

| the stream's load | events without classes, and with | the RPCs' median response |
| --- | --- | --- |
| 0.4 | 9.4 and 11.3 million | 10.0 and 3.0 µs |
| 0.95 | 9.9 and 13.8 million | 28.9 and 3.5 µs |

Such a run took about 1.7 times as long, since each packet that waits needs a wake-up, and no hop takes the short way. Without classes the digest is the same, and a sequential run of that scenario
took 10,605 million instructions where it had taken 10,597.

**A crossbar needs one more rule.** A high class that needs both an input and an output could be starved by lower ones that take the two by turns. So while the first head of an output waits, its input is kept for it.

**What went wrong.** With five classes or more, the network jammed at the last hop. A port counts four channels itself, and the others in a table, which was charged even on links to endpoints. Those never return a credit.
The tests had three classes at most. One now has eight, and some of the random scenarios have five or more.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Priority classes

```toml
[[traffic]]
kind = "rpc"
class = 1    # goes ahead of the entries that have no class
```

Each value of `traffic.class` that the scenario uses gets its own copy of every virtual channel, on endpoints' links too, with its own `buffer` and
credits. So a class never waits for room that another holds, and each is as free of deadlock as it would be alone. `virtual_channels` counts the
channels of one class, and the inventory counts the buffers of all. A `shared_buffer` is shared by the channels of all classes.

Priority is strict, and nothing interrupts a packet. A high class therefore waits for at most one packet of a lower class at each link, and one more at each
input of a crossbar. It can starve the lower classes, whose timeouts run on meanwhile.

- **An output's link** takes, whenever it is free, the packet of the highest class that has its credit. Within a class the order is as above.
- **A crossbar's output** considers only the highest class that has a head with credit. While that head waits, no lower class may start on its input.
- **An endpoint** has its own queue and its own `window`s for each class, and sends from the highest that has a packet and credit for it. An acknowledgement has the class of the packet that it answers.

Routing sees the load of all classes together. A host's costs take messages in order, whatever their class, and a server's scale-up switch goes by class. If all entries
have the same class, the run is exactly that without any. With several, a packet that waits for a busy link costs one more event.
