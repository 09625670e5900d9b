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

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### With credits in place of Ethernet

`uet` and `roce` also run among [routers with credits](../docs/network-model.md). That is a lossless fabric with congestion control, as in Slingshot and InfiniBand.
In [this example](../examples/lossless-incast.toml) a victim shares a link with a flood. It takes 172 µs, as if it were alone, and 1,235 µs without congestion control:

```console
$ warpsim run examples/lossless-incast.toml --out controlled
congestion       4256 marked
$ warpsim run examples/lossless-incast.toml --out uncontrolled --set transport.congestion_control=none
congestion       7147 marked
```

The NIC is the same, with these differences:

| | with credits |
| --- | --- |
| marking | A router may mark a packet when that gets its credit, by all the bytes that wait for its output, except those of lower classes. An output whose link is idle for want of credit marks nothing. By default `router.ecn` spans a fifth to four fifths of `buffer`. |
| paths | `routing.kind` alone picks them. Entropies do nothing, and `load_balancing` only says whether a connection uses all planes. |
| sending | A class sends data while it has credit for a full packet. Control packets are bare headers, need credit too, and travel in the highest class. |
| `nscc` | The default `target_delay` is at most the time that the endpoint's link takes for half a buffer, down to a quarter of the usual. There is a warning if the target's queue does not fit a buffer. |
| `roce` | The default control is `dctcp`. |
| `rccc` | Ports that lead to endpoints mark too, and each marked packet puts off the next grant by half its own time. That drains the queue which first windows build. |
| refused | `hpcc`, since routers add no telemetry; and wormhole switching |
| timeout | By default it is the longer of 4 ms and 2R. Before that, a `uet` connection that waits in silence asks for an acknowledgement: after 100 µs or twice its last round trip, and again whenever the silence is four times as long. |
| results | The time series has `packets_marked`, but the `links` table and the report's charts have no marks. The `events` table has a `header` for each packet, which takes no bandwidth. |

A victim is spared only if the queue that the control aims for fits a buffer.
