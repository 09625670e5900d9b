# What moved at version 23

| fix | which runs | what moves |
| --- | --- | --- |
| [E3](bugs/e3-giving-up.md): a sender gives a message up only for packets that were dropped | Credit routers under `reliable`, if any packet reaches its last four transmissions. With fewer than four retries, all do. | The digest, since those packets are marked, and the maintenance events, by a `loss` for each that is dropped. Messages that failed only for a long queue are delivered. |
| [Packets sent twice in silence](bugs/packets-sent-twice-in-silence.md) | Those that lose nothing, and send fewer than 1% of their packets twice or have late acknowledgements. | They gain the warning `spurious_retransmissions`. |

Of the four kept results, `hyperx-hot-spots` gains that warning: it drops nothing, and 657,250 of its 70.8 million packets arrive twice. None of the four lasts
long enough for a packet's fifth retry, so E3's fix does not reach them.
