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

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Links and routers

A packet is its payload and `header`. It holds a link for bytes × 8 / `bandwidth`, rounded up to a picosecond. Its head
reaches the next router after the link's latency and may leave `delay` later (virtual cut-through); an endpoint has it when
its last bit arrives. So an idle path takes its latencies + `delay` for each router + one transmission. Where bandwidths
differ, a packet does not start on a faster link until its tail is sure to keep up, and is routed afresh after that wait. It keeps the waypoint that it was given, or its lack of one.

Each input has a `buffer` for each virtual channel. A packet is sent only when the buffer at the far end has room for all of
it. Its bytes are credited when its last bit has left that router, and the credit takes `credit_delay` and the link's latency to get back and no
bandwidth. The loop is thus 2 × latency + `delay` + one transmission. An endpoint's link has one channel for each priority class, and an endpoint
takes whatever comes at full speed. Bandwidths aside, a packet's output is chosen once, when its head has come through the router's delay.

- **`voq`**: a packet waits only for its own output. Each channel of an output gives out credit in order of arrival, and
  the link serves packets in the order in which they got it. An input may feed several outputs at once.
- **`fifo`**: one queue for each channel of each input. Only its head can leave, and an input sends one packet at a time. A
  free output takes the head that has wanted it longest, of those whose input is free and whose channel has credit for them
  and for all older heads.

With a **`speedup`** of s, a packet crosses the crossbar in 1/s of its time on its output link, and occupies its input and its output meanwhile. It then waits for the link
in the order of crossing, and keeps its room in the input's buffer until it has left. `fifo` has s = 1 unless it is given. Under `voq` any waiting packet may be taken, by the rule for heads.

With a **`shared_buffer`**, each input also has a pool of that size. A channel whose own `buffer` is full may go on into the pool, for as long as it then has no more of it than `dynamic_threshold` times
what is unused. So by default a lone channel gets half of the pool, and each of n gets 1/(n + 1). The sender keeps that account, from its credits.

`links.bandwidth` and `router.buffer` may each be a table, `{ endpoint, local, global }`. An input has the buffer of its link's kind.

With `links.slow`, some links run at a share of their rate, or have a `bit_error_rate` of their own, both ways. A link that several entries name has the worst of each. Paths and credit buffers stay as they are.

With `router.overrides`, each router has its own delays, buffers and thresholds, on either fabric. Its `tier` is its distance from the nearest router that has endpoints. Entries apply in order, key by key, within
`buffer` and `ecn` too. All routers are still of one kind: they queue and forward alike, and either all Ethernet switches have a shared buffer, PFC or trimming, or none has.

### Endpoints

A message is cut into packets of `mtu`. An endpoint sends acknowledgements first, then retries, then new data. It picks its
next data packet when the one before has left. Messages go in the order of their creation, except that those whose `window` is
full step aside; such flows take turns, ahead of the rest, as their windows open. A message whose path has a slower link than its sender's own would only wait in the routers.
So if one meets a message for another destination, up to 64 destinations take turns, packet by packet, until none has anything left. That lets a chip with a fast link to its own router
fill all of that router's links. `links.slow` does not count for this. A long backlog takes next to no memory, because a
stream's messages are generated again when their turn comes. On lossy links, and for other traffic, a waiting message takes up to about a dozen bytes.

Under `reliable`, each data packet that arrives, copies included, is answered by a packet of `header` bytes (at least one) that
names the transmission. A packet that is unanswered `retransmit_after` after its last transmission (with `backoff`, that × 2<sup>retries</sup>) is sent
again, or given up after `max_retries`, which frees its part of the window. An answer to any of its transmissions settles it. A
receiver counts each packet once. Defaults: `mtu` 4KiB, `header` 64B, `retransmit_after` 4ms, `backoff` only for a `retransmit_after` that is given, `max_retries` 8, and a `window` of what an endpoint sends in 15 µs, or 32 packets if that is more.
A `retransmit_after` gets a warning if it is less than an idle round trip from endpoint 0 to the middle endpoint or the last.

A sender that gives a packet up sends no more of its message, if each of its last four transmissions was dropped, or the answer to it. The simulator tells it of those by
`loss` events, since it could not tell a dead destination from a long queue. The message goes on if the sender has fewer than 8 retries, or has had an answer that took longer than `retransmit_after`.
Once the packets that it has given up, with no answer from their destination in between, would fill the window 32 times (counting each transmission), all the messages
that wait for that window fail. By default that takes four windows, or 0.14 s. One of those last transmissions must have been dropped meanwhile, or its answer.
A deadlock drops nothing. So a sender goes on until it stalls, and if only its answers are stuck, it delivers its messages one window at a time.

A message also fails if every transmission of one of its packets is lost. So that failed messages take no memory, a destination is told of each
drop by a `loss` event, which is a maintenance event and affects nothing in the network. With 8 retries or more it is not told, since a packet then
holds its part of the window for 511 timeouts, or by default 36 ms, before it is given up, and so few messages can fail.

An endpoint has one timer, which is not moved when packets are acknowledged, and which goes towards a distant timeout in steps. Once the last packet has been
acknowledged or given up, a run goes on for 100 µs at most, or for a quarter of the time that the packet waited if that is more. `end_time_ps` includes this, so
`completion_time_ps` is the figure to use.

### Traffic

A stream's first message comes one exponential gap after `start`, and with a `duration` none comes once that has passed. With
`arrivals = "together"` there are no gaps. A `shift` that leads back to the sender is refused. `permutation` is one random circle through all who take
part. `zipf` has one random ranking for all senders. In `rpc` the first server is the most popular, every client asks first
at `start`, and `service_time` and `think_time` are constant. [importing.md](../docs/importing.md) has traces and distributions of sizes.
[jobs.md](../docs/jobs.md) has collectives, training jobs and Chakra traces, and also planes, servers and the costs of a host.

`transpose`, `bit-complement`, `bit-reverse`, `shuffle` and `tornado` are streams with BookSim's partners, which [the reference](../docs/scenario-reference.md) defines. Unlike there, an endpoint that is its own partner sends nothing.

### Impossible states

These halt the run with exit 3 and `diagnostic.json`: an acknowledgement of a transmission that is not waiting for one; a
credit above the buffer's size, or credits owed at the end that are not what the buffer holds; a packet that must wait in a buffer with no room for it; a greeting numbered no higher than the
last; a response without a request; a collective's message too many; a second copy of a packet when nothing is retransmitted.

A sender remembers only its last few unanswered transmissions of packets that are settled, and counts the older ones. A scenario with a
`duplicate-ack` fault makes it remember them all, so that the duplicate is always found.
