# Training, inference and MPI on one executor

## The problem

Tried as a new user would, Llama 3's 126 layers were refused, and doubling its GPUs gained 1.5 times where its report implies 1.86. DeepSeek's experts came out 14 times too wide.
Inference needed a generator of one's own, and an MPI job a trace with one rank on each node.

## Training

Groups were evenly spaced ranks. With Llama's order the pipeline lies between the context and data dimensions, which sum their gradients together. So a group is now a set of a grid's dimensions.
The usual interleaved schedule needs a multiple of p micro-batches. Here a round has the least divisor of m that is at least p, so any batch runs, and the tests find the ideal bubble with 6 on 4 stages and 7 on 3.
The two examples with training jobs kept their digests. On 131,072 ranks, both presets, inference, a halo and a SimAI workload each start, save and stop in 4 to 9 s of processor time.

## Inference: how a rank learns its batch

A message carries only a tag of 32 bits, and its size depends on the batch.

| option | |
| --- | --- |
| schedule before the run | Not built. The fabric would then have no effect on the batches. |
| each rank schedules for itself | Not built. Parts of a cache reach the ranks at different times, so they would disagree. |
| the leader sends the batch's totals | Not built. An all-to-all needs each rank's tokens, and a prefill each request's decoder. |
| **requests are drawn beforehand, and the leader sends the numbers of those that join** | One event for each rank and pass, and one for each rank and request. |

The first token counts when its cache has arrived. Counted at the end of the prefill, it would hide the fabric, and the transfer would show only in the second token's tail.

`saturate` does not bisect, since near the limit a run would need very many requests to tell growth from chance. It serves a backlog. For the example, 128 and 256 requests at once go at 7.01 and 7.18 a second.
Their difference gives 7.36, and arithmetic 7.35.

## Phases and shared endpoints

A pattern says when it has finished, and the endpoint then sets its followers' timers. To ask after each event would have put a branch on every message of every scenario.
The ranks of an endpoint are told apart by the low bits of a tag, so no event grew.

## GOAL on the same executor

| option | |
| --- | --- |
| GOAL's sends, receives and computations as the jobs' own tasks | Not built. A job books its processor at once and matches by tag, so wildcards and [the order of ties](goal-ties.md) would be lost. |
| GOAL's lines and matching inside the executor | Not built. Every job would carry their state. |
| **a schedule is a program, which decides the order and hands out tasks** | The executor has the timers, sends, acknowledgements, slots and timeline. It gained five small tasks. |

904 random scenarios gave the same figures and the same table of messages as before. Digests changed, since timers have other tags. A rank that shares its endpoint now sends to itself without the network, as in any job.

## The cost of a packet

The aim was at most twice a ring's. `scripts/compare-jobs` gives microseconds of processor time for each packet, on the fabrics of the steps. These are of the development build on a crowded machine,
the least of three runs at 256 ranks and one run at 16,384. They move by a fifth or more between runs. The last three columns are at 16,384.

| | 256 ranks | over a ring's | 16,384 ranks | over a ring's | switches | events | packets in a message |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a `multi-ring` allreduce | 0.16 | | 0.27 | | 1.1 | 3.9 | 29 |
| `llama3-405b`, while it gathers weights | 0.38 | 2.4 | 0.57 | 2.1 | 2.2 | 5.5 | 222 |
| a halo of 256 KiB | 0.39 | 2.5 | 1.79 | 6.8 | 3.0 | 6.8 | 32 |
| a sweep of 32 KiB | 0.56 | 3.5 | 1.52 | 5.7 | 2.3 | 5.9 | 4.4 |
| a halo of 64 KiB, with four ranks on each endpoint | 0.90 | 5.7 | 1.59 | 6.0 | 2.5 | 6.2 | 10 |
| `deepseek-v3`, while it gathers weights | 0.29 | 1.9 | 1.59 | 6.0 | 1.1 | 6.2 | 1.7 |
| its inference, with one request for each rank | 4.91 | 31 | 6.81 | 26 | 2.8 | 11.6 | 0.8 |

**The aim is missed in eleven of the twelve cases.** It was eight, with other sizes, before the NIC learned to take a ring's packets in runs, which halved the ring's cost and did little for short messages. There are three causes:

- **Switches.** On rails a ring's packet crosses one, and the others' two or three. An inference packet has three times a ring's events, so it would miss the aim if events all cost the same.
- **Messages.** Each has a manifest and a close, and opens and closes a connection at both ends. In inference it has one packet. Sequentially that took 22,600 instructions where a ring's packet took 5,600, and no function of the model had over 3% of them.
- **The cache.** A halo has six connections at each endpoint, and uses every switch.

| tried | gain |
| --- | --- |
| a scale-up port's flows in one list, in place of three trees | In DeepSeek at 16,384 ranks, the ports' two costliest functions fell from 11% of the time to 7%. Inference gained 2 to 4%, with another change of main's. Kept. |
| a waiting task in its mailbox, and no look-up for a port that is always shared | 4 to 6% of DeepSeek, in three pairs of runs that shared a core. Kept. |
| keeping the room of a NIC's tables between bursts | Nothing, or 2% worse, in three such pairs of inference. We had guessed that growing them again was the cost. Dropped. |

### Finding a short message's connection

A profile of inference in the release build gave the executor about 3%, and the NIC's directory of parts 16%. Each frame, manifest and close read a hash table's control bytes, its bucket and the peer's queue, one after another, and none could be prefetched.
A peer's only part now lies in its slot of a linearly probed map. That slot is prefetched two visits ahead, and a frame's connection one visit ahead. These were timed together, in pairs of runs that shared a core, with their starts. No digest changed.

| seconds of user time | before | after |
| --- | --- | --- |
| inference, 256 ranks | 5.89, 6.28, 5.47 | 4.86, 5.34, 4.76 |
| inference, 16,384 | 23.5 | 21.2 |
| a halo, 16,384 | 6.69, 7.33 | 6.45, 7.05 |
| a ring, 16,384 | 3.61, 3.65, 3.42 | 3.60, 3.65, 3.42 |

`scripts/compare-jobs --repeats 2` then gave these for the release build, on a crowded machine. **The aim is still missed in ten of the twelve cases,** and the other two met it before this change too.

| | 256 ranks | over a ring's | 16,384 ranks | over a ring's |
| --- | --- | --- | --- | --- |
| ring | 0.11 | | 0.19 | |
| Llama | 0.27 | 2.4 | 0.33 | 1.8 |
| halo | 0.28 | 2.5 | 0.87 | 4.7 |
| sweep | 0.33 | 3.0 | 0.75 | 4.0 |
| shared halo | 0.41 | 3.7 | 0.98 | 5.2 |
| DeepSeek | 0.15 | 1.4 | 1.28 | 6.9 |
| inference | 2.97 | 27 | 4.14 | 22 |

Inference's profile is now flat: no function has over 8%. A message's manifest, close and timer are wide events that go through a visit's heap, and each end builds a connection and walks the path for its round trip.
The next step is a path for a message of one packet that opens no connection, and carries its manifest in the packet. That would change every digest, and was not tried.
At 16,384 ranks, DeepSeek's costliest functions after the endpoints' loop are its scale-up ports' queues (7%) and its mailboxes (6%), which nothing prefetches. A halo's is the switch's batch (15%).

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### What happens to a request

1. It arrives after a gap that has a gamma distribution. Requests are dealt to the instances in turn, and within one to the ranks of its expert group.
2. It joins the instance's next *pass* through the model, with as many waiting requests as `batch` and `batch_tokens` allow.
3. After the pass, each rank sends its part of the request's cache to its counterpart in a decoding instance. That is `prompt` × `layers` × `kv_width` elements in all. **The first token** counts once all of it has come.
4. It joins that instance's batch as soon as there is room, gets a token in each pass, and leaves with its last.

In a pass, each layer does steps 2 to 7 of training for the tokens of the batch, with attention to earlier tokens only. A computation takes the time of its operations, or of
reading its weights and caches at `memory_bandwidth`, whichever is longer. By default that is `host.memory_bandwidth`, or else a byte for each 200 operations. A pipeline of p stages has p batches under way.
A rank with no tokens still sends a byte to each peer in an all-to-all.

It leaves out the limits of memory, the reuse of prefixes, prompts that are cut into chunks, speculative decoding, and any overlap of a batch's computing with its own collectives.
Requests, answers and the scheduler's orders take no bandwidth.

### What is measured

| key in `network.traffic` | meaning |
| --- | --- |
| `time_to_first_token_ps` | from a request's arrival, with the fields of [a latency](../docs/results.md) |
| `time_per_token_ps` | the gaps before all later tokens, with the same fields |
| `requests_per_second`, `tokens_per_second` | all requests, and all tokens of output, over the time from the first arrival to the last token |
| `ranks`, `requests`, `unanswered_requests` | If a request waits for ever, for a message that was lost, the two rates are null. |

With `output.measure`, only the waits that begin in that window count. The report has these figures and a timeline.

`warpsim saturate` needs the job to be the first entry. It has all `requests` come at once, and doubles their number until filling and draining the batches takes under a tenth of the run,
three times in a row and after the last fault or repair.
The limit, `rate` in `saturation.json`, is the last run's further requests over its further time, or what that run served if this is more. `curve` has the latencies at 25, 50, 75 and 90% of it. A service with a bound on its latency can take less: give the bound as an expectation, and the search [finds that rate too](../docs/saturation.md#the-most-load-that-meets-a-target).

### Phases

With `after = "NAME"`, an entry begins at each endpoint when the earlier entry of that `name` has finished there. Its `start` is then a pause. There is no barrier, unless you put one between them:

```toml
[[traffic]]
name = "wait"
after = "halo"
kind = "collective"
operation = "barrier"
```

| entry | can follow another | has finished at an endpoint |
| --- | --- | --- |
| a collective, halo, sweep, training job, Chakra trace or SimAI workload | yes | when all its ranks there have |
| `rpc` | yes | when that client has its last response |
| a stream with `messages` | yes, but it is then neither measured in its steady state nor checked for saturation | when it has created its last |
| any other trace | yes, and its times count from then | It can't be followed. |
| `inference`, or a stream with a `duration` | no | It can't be followed. |

At an endpoint that has no part in the named entry, an entry waits for whatever that one would have waited for, and for its `start`.
A job's time counts from when its first rank begins, so it includes waiting for the ranks that come late. A [what-if](../docs/what-if.md) that changes the traffic of such a scenario runs from time zero.

### Several ranks on an endpoint

`ranks_per_endpoint = 4` gives each of `endpoints` four consecutive ranks. For any other placement, list an endpoint once for each rank: `endpoints = { list = [0, 1, 0, 1] }`. It can have 256.
This works for collectives, halos, sweeps, and traces other than Chakra's and SimAI's.

Each rank computes by itself. They share their endpoint's link, and its [costs for each message](../docs/jobs.md#host-costs).
A message between two of them takes `host.message_overhead` and its size at `host.copy_rate`, which by default is no time. It is not among the network's `messages`.
