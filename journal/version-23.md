# The model's version 23

These fixes change some results, and so raised the version from 22.

| fix | what moves |
| --- | --- |
| N2, short overloads | A stream that keeps a link busy while its messages get slower gains the warning `not_steady`. No figure moves. |
| N10, paths of 255 valleys | Such a run gains the warning `too_few_channels`, and its 256th class shares the 255th channel. |
| [E3](bugs/e3-giving-up.md), floods that outlast all retries | Their messages are delivered. Under `reliable`, a packet's last four transmissions are marked, which moves the digest of any run that gets so far, as all do with fewer than four retries. Each that is dropped adds a maintenance event. No kept result lasts long enough for a fifth retry. |
| [Packets sent twice in silence](bugs/packets-sent-twice-in-silence.md) | A run that loses nothing gains the warning `spurious_retransmissions` if it sends any packet twice. So does the kept `hyperx-hot-spots`, in which 657,250 of 70.8 million arrive twice. No figure moves. |
| N2, a swell by chance | A short, light stream on long links loses a false `saturated`. No figure moves. |
| N14, waits for grants | The share of time in an Ethernet run's `window_limited` falls where congestion holds senders back too, and the warning may go. No figure moves. |
| E3, too few virtual channels | Such a design no longer gives a backlog up unless packets are dropped. Its floods are delivered, and a deadlocked run may deliver more and last longer. |
| [RoCE over planes](bugs/roce-over-planes-goes-by-the-senders-number.md) | A `roce` sender that sprays over planes starts its packets a picosecond apart, so far fewer arrive out of order. No kept result has planes. |
| False warnings | A lone job that keeps a link full loses `window_limited`. A deadlocked run may lose `spurious_retransmissions`, whose text changes where control queues drop acknowledgements. No figure moves. |

The four kept results were run again with `--sequential` on `75bc0f0`, for about 20 minutes each. `hyperx-hot-spots` gained its warning, and no other byte of the four moved.
