# Narrow events

**The problem.** Every event was an envelope of 64 bytes with a key, whether it was a packet or a credit of a few bits. A quantum was as short as the quickest event of all, which is that from a
router to its endpoint. A bare program that does only a router's work takes about 130 instructions a hop, and ours took about 400.

## The design

| part | what was built | why |
| --- | --- | --- |
| forms | A packet is 40 bytes and a credit 12. Both have 30 bits of their time, their LP and their port. | The calendar's buckets and the mail shrink, and credits need no sorting. |
| keys | The key of an event on a link follows from its time, its receiver and its port. | It takes no room, and no sender counts its events. |
| two stages | All switches run, and then each endpoint in turn. | A quantum is then bounded by the least delay of everything but the links down to endpoints. |
| the hop | The model gives the engine one closure for a packet at a switch, and the engine calls it in its own loop. | The sequential engine and speculation call the same closure, so it is written once. `--check-handlers` holds it to the handler. |

Events of one picosecond at one LP now go by their ports, and no longer by their senders. So digests changed, and a few packets' times with them. On `corvane-19k` the median latency is the same, and the mean is 1.915 µs either way.

## Instructions

By callgrind, for each event, on one worker, on a dragonfly with the main job's routers and traffic. A packet is 19.4 events.

| version | instructions | window of virtual time |
| --- | --- | --- |
| 0.1.0 | 454 | 10 to 13 µs |
| narrow forms, widened again for the handler | 535 | the same |
| the hop, on the narrow form | 464 | 60 to 63 µs |
| fewer instructions to send, to sort and to post | 430 | the same |

The two windows are not the same work, so the first two rows compare only with each other.

**The wrong guess** was that memory bounds the main job, so that smaller events would pay at once. On one worker of a crowded machine it took 98 ns an event at the third row, against 86 before.
This processor runs the loop at six or seven instructions a nanosecond, so the count of instructions is the time. Packing and unpacking cost more than the bytes saved, until the handlers themselves worked on the narrow forms.

At the last row a hop was 340 instructions, counting a credit 69, sorting about 40 an event, and calling an endpoint's handler 200. Endpoints took 1,550 for each packet.

## What it gained

With [a shorter hop](narrow-hop.md), [slimmer endpoints](slim-endpoints.md) and [cheaper quanta](narrow-engine.md), the main job is [1.24 to 1.33 times as fast](timings-of-version-29.md#the-figures-of-version-28) as 0.1.0. The aim was 2, and is **missed**.
Those three were timed apart only on a crowded machine. Speculation and PHOLD gained nothing, and on-chip-mesh was slower in three turns of six.

On one worker, three runs in turn, by medians: a sprayed two-tier tree of 256 endpoints with no acknowledgements takes 1.26 s where it took 1.50, a permutation under `uet` 2.14 for 2.39, and RoCE rings 1.78 for 2.01.
The Ethernet model changed meanwhile, so its two are not quite the same work.

What is left, by the size of each gain that we expect:

1. Between hosts nothing has changed, so four hosts now take 1.9 times as long as one. Narrow events should cross as they are.
2. The engine's own 120 instructions an event: the sort, and widening a packet for an endpoint's handler.
3. An endpoint's wake-ups (5%) and manifests (3%), which would change digests.
4. Ethernet, which has none of this yet.

## Not built

- **Ethernet on narrow forms.** A frame is 33 bytes and its input, one more than a header holds. Its fabric still uses envelopes, and a single stage.
- **Narrow forms between hosts.** A link widens them before it compresses its frames.
