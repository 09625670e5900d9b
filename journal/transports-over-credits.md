# One trait for a transport, and transports over credits

**The problem.** Ultra Ethernet and RoCE were told apart in six files, and ran only on Ethernet switches. Slingshot and InfiniBand have credits and congestion control together, and neither fabric here could show that.

## Two seams

- `TransportProtocol` says which of the NIC's mechanisms a transport uses. It is asked while a network is built, so a packet pays nothing. A trait that handled packets was not built: it would undo [the flat NIC](flat-nic.md).
  So a new mix of mechanisms is one file, its name in `TransportKind` and one line, but a new kind of recovery still changes `connection.rs` and `incoming.rs`.
- `LinkLayer` is all that the NIC knows of its fabric. The NIC is compiled once for each.

## Getting a frame across routers with credits

A router's packet has 32 bytes, with 7 bits to spare. A frame needs 17 bytes more.

| option | |
| --- | --- |
| A larger packet | The main job would pay at every hop. |
| Credits in the Ethernet switch | It would be a second router, with no FIFO queues or crossbar. |
| Routers that are generic over their packet | Every function of the hop changes, and frames would need virtual channels. |
| **The transport header goes straight to the destination,** as a manifest does, and waits for its packet. | One more event for each packet. Routers gain one bit. This is in the tree. |

Only the last was built. No router sees a packet's entropy, so `routing.kind` alone picks paths.

## Marking

A router marks when a packet gets its credit, and only if the link is then busy. That is InfiniBand's distinction between the root of a congestion tree and its victims.

Microseconds for the victim of `examples/lossless-incast.toml`, which needs 172 alone. The flood needs 2,387, and takes that within 0.2% except under `dcqcn`, which leaves its link idle: 3,975 and 3,421.

| `buffer` | `roce`: none | `dcqcn` | `dctcp` | `swift` | `uet`: none | `nscc` | `rccc` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 128 KiB | 1,235 | 172 | 172 | 172 | 860 | 172 | 292 |
| 64 KiB | 1,225 | 172 | 200 | 173 | 1,110 | 339 | 546 |

A control saves the victim only if the queue that it aims for fits the buffer. The delay that `nscc` aims for does not follow from the buffer, and `rccc` drains its first windows' queue only slowly. Their constants were left as on Ethernet.
