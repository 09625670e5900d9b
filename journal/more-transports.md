# DCTCP, Swift and selective RoCE

**The problem.** Designers compare today's transports, and only Ultra Ethernet's and DCQCN were there.

Both new controls are one file and one line, by way of `Control::window`. Selective RoCE is Ultra Ethernet's scoreboard with an acknowledgement for each packet, and two rules from IRN: a gap is a loss, and a connection has a bounded span.

## Against the papers

They were checked against the papers' formulas and claims, as we remember them, and not against their plots or their authors' code. The fabric is one switch with a round trip of 100 packets.

| | expected | measured |
| --- | --- | --- |
| DCTCP's longest queue, K + N, for (N, K) = (2, 40), (10, 40), (4, 80) | 42, 50, 84 | 42, 49, 84 |
| … its share of marks | 0.17, 0.38, 0.21 | 0.13, 0.36, 0.16 |
| … its utilisation with K = 20, which is over a seventh of a round trip; and with TCP's halving | 1; less | 1.000; 0.88 |
| Swift's mean queue, with targets of 50 and 200 packets | 50, 200 | 50.0, 200.0 |
| … its utilisation with 1,000 flows, which is a quarter of a packet each | nearly 1 | 0.997, with 137 packets waiting |
| selective RoCE's retransmissions, of 20,000 packets with 38 lost | 38 | 38 |

**The share of marks is a quarter too low in two cases.** The paper marks a packet as it joins a queue, and our switch as it leaves, so a sender hears sooner by the queue's delay. That is about the right size, but we did not try the other marking.

They were [compared with other simulators](hpcc.md) later, which also mended the marks.

## Choices

- **A gap is a loss only where order is kept.** With spraying, IRN's rule would send most packets twice. There a loss waits for a trim or a timeout.
- **IRN's short timeout for a message's last packets is left out.** There is one timeout, which follows from the path's queues.
- **A program's own kind replaces a built-in one.** The tutorial's `swift` would otherwise have stopped every program that followed it.
- **One trait for a whole transport was not built.** The NIC now asks only whether recovery is selective, and no longer which transport it is. A new kind of recovery still changes `connection.rs` and `incoming.rs`.
