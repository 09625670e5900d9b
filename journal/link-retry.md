# Replay on a link

**The problem.** `links.loss` lost a 64 B acknowledgement as often as a full packet, and each loss waited for the transport's timeout. Slingshot and Ultra Ethernet mend an error on its link, in one round trip.

| option | |
| --- | --- |
| Run the protocol: sequence numbers, a replay buffer, and an event for each refusal. | Neither kind of port has a byte to spare, and a credit port has already scheduled the packets behind the bad one. Not built. |
| Delay only the corrupted packet. | It reorders, which RoCE takes for a loss, and costs the link no bandwidth. Not built. |
| **The sender draws the errors when it books the packet, and books the lost time too.** | Under go-back-N nothing gets through between an error and its replay, so the times are the protocol's. It is one function for both fabrics, behind the test for a fragile link that each already had. |

With a chance p of 0.095 and a round trip of eight packets, 20,000 packets take within 3% of go-back-N's 1 + 9p / (1 − p) packet times each, on both fabrics.

**The lost time counts as bytes sent.** Meters, probes and the search for a full link all take a link that is booked ahead to be sending. If only good bytes counted, a link that errors had filled would look half idle,
and no warning would name it.

**Two things on Ethernet also took booked time for bytes.** A pause waited for the data packet on the wire. Behind a replay it would come a round trip late and overflow the headroom, so it now waits for one packet's time at most.
And the control queue is measured in booked time, so a replayed acknowledgement would have filled it. Its replay is counted with the data.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Errors and replay

On either fabric, a packet of b bits crosses a link unharmed with the chance (1 − `loss`) (1 − `bit_error_rate`)<sup>b</sup>. A corrupted one takes its time on the wire and
is dropped, and its credit is back 2 × latency + `credit_delay` after it has left. Credits, greetings and pauses are never corrupted.

With `retry`, the link goes back to that packet instead. It starts again 2 × latency after its last bit has left, and no later packet passes it. It keeps its room in a credit router
until it has got across, and is dropped after 255 replays. A pause does not wait for a replay, so PFC needs no more headroom. A link that is down replays nothing.
The link counts as busy meanwhile: `utilisation`, `wire_bytes` and a credit router's `peak_queue_bytes` include what it could have carried.
