# How few events a packet can cost

The main job has 113 million packets and as many acknowledgements, each crossing about four routers. A router that is written in
the usual way (arrive, finish the delay, finish sending, credit) would take about 4 billion events, by count.

## Booking ahead

A link that serves packets in the order in which they got their credit knows each one's departure as soon as it has that credit. So
a port gives it the next free stretch of the wire, and sends its arrival and the upstream credit at once. A busy link costs no
event, and a packet without credit is started by the credit's own event. A hop is two events however contended it is.

FIFO queueing can't work so, because an input must be free too, and it has wake-ups. Events for each acknowledged packet of `corvane-1k.toml`,
greetings and timers included:

| queueing | events | a packet |
| --- | --- | --- |
| `voq`, booked ahead | 9.4 M | 18.5 |
| `fifo`, with wake-ups only under contention | 12.9 M | 25.2 |

(They are different routers, so this shows what wake-ups cost and is not a like-for-like race.) The main job takes 2.2 billion.

The price is that a port must know whether its link will be down when a booked packet leaves, so outages are a timetable and not a
flag. And a router can't give priorities. Endpoints must put acknowledgements first, so they book only one data packet at a time.

## Keeping an event to 32 bytes

A receiver needs a message's size, creation time, traffic entry and tag, which would make every packet 56 bytes on every hop. Instead
one `Manifest` event for each message goes straight to the destination, ahead of its packets: 1.3% more events. It also settles
exactly-once delivery with no memory of finished messages, since a packet that belongs to no open message is a copy. Without it, a receiver
would have to remember every message for as long as a retry might come, and there is no bound on that.

A source never starts two packets in one picosecond, so the time of transmission, which latency needs anyway, names the transmission.
An acknowledgement echoes it, and that tells a lawful second acknowledgement from an impossible one.

## Not done

Credits are 40% of all events, and half of them return an acknowledgement's 64 bytes. Holding those back until the next data credit would
save a fifth of the events. But a sender near a full buffer would then sometimes wait when it need not, and we found no way to keep the
timing exact. Credits stay exact.

## Time in the handlers

All figures are from a shared 32-core machine, where one run varies by 20%, and where a load from memory took 150–200 ns once the
working set passed 2 MiB. On the main job the model had 53% of a profile, about 135 ns an event, and its hottest lines were all first touches of a port
or of an endpoint's lists: a group's state has left the cache by the time its turn comes again.

Commit 1f7716b streams a busy block's state in before its events run, and aad1d83 cuts a window's entry from 48 bytes to 16, an open message from 72 to 48,
and three bytes from a packet on the wire. CPU seconds for the main job's network with 6 messages an endpoint (109 M events), the two builds
side by side:

| | first | second | third |
| --- | --- | --- | --- |
| before | 52.9 | 50.3 | 52.0 |
| after | 39.8 | 46.7 | 48.6 |

We had expected the misses to vanish. They shrank, and the same lines are still the hottest; our guess is that a group's state and its
pending events together outgrow the cache within one turn. Prefetching again for the event six places ahead in the queue gained a further
3–8% in a rough trial (50.3, 50.0 and 50.8 s against 47.1, 46.2 and 49.3 s); it needs another hook in the model API, and was not kept.

## What an architect varies, without slowing the rest

The hop that most packets take books its link at once and needs no event. A limited crossbar, a shared buffer and sizes by tier were added beside it, and not in it:

- **A buffer's size is its link's**, which the hop has read already for the packet's time.
- **The pool is asked only when a channel's own buffer is full.** The sender works out the thresholds from the credits that it is owed, so there is no new message and no new state. Each channel keeps a
  buffer of its own, since a pool alone would let one class starve another, and the routing could deadlock.
- **A speed-up is the FIFO router's arbiter**, with a crossing that is shorter than the time on the link. Under `voq` every packet counts as a head. That costs a wake-up for each packet that
  waits, so it is used only if `speedup` is given. On a 64-port switch, a speed-up of 1.25 lifts the head-of-line limit in proportion, and one of 2 takes it above 0.95.

[Priority classes](priority-classes.md) need channels and queues of their own, and an output that does not book ahead.
