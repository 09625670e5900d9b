# Training, inference and MPI on one executor

## The problem

Tried as a new user would, Llama 3's 126 layers were refused, and doubling its GPUs gained 1.5 times where its report implies 1.86. DeepSeek's experts came out 14 times too wide.
Inference needed a generator of one's own, and an MPI job a trace with one rank on each node.

## Training

Groups were evenly spaced ranks. With Llama's order the pipeline lies between the context and data dimensions, which sum their gradients together. So a group is now a set of a grid's dimensions.
The usual interleaved schedule needs a multiple of p micro-batches. Here a round has the least divisor of m that is at least p, so any batch runs, and the tests find the ideal bubble with 6 on 4 stages and 7 on 3.
The two examples with training jobs kept their digests. The 405B preset on 131,072 ranks starts in 5.5 s of processor time.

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

GOAL still has its own executor, and so no timeline. Its matching of wildcards and its rendezvous have no counterpart among a job's tasks.

## The cost of a packet

The aim was at most twice a ring's. These are microseconds of processor time for each packet delivered, and events for each, on the Ethernet fabric of `step-16k.toml` or two tiers of it.
Each is one run of the development build, with one worker and `--until`, on a crowded machine. Computing took no time, except in the sweep.

| | 256 ranks | events | 16,384 ranks | events |
| --- | --- | --- | --- | --- |
| a `multi-ring` allreduce | 0.37 | 3.9 | 0.85 | 4.1 |
| `llama3-405b`, while it gathers weights | 0.42 | 3.8 | 1.10 | 6.5 |
| a halo of 256 KiB | 0.50 | 3.8 | 2.90 | 8.7 |
| a sweep of 32 KiB | 0.62 | 4.6 | 1.86 | 7.0 |
| a halo of 64 KiB, with four times the ranks on as many endpoints | 0.95 | 6.3 | 2.93 | 7.9 |
| `deepseek-v3` with a skew of 1 | 0.92 | 8.1 | 3.04 | 9.3 |
| its inference | 3.70 | 10.7 | 5.96 | 11.2 |

**The aim is missed in eight of the twelve cases.** A ring's packet mostly crosses one switch, on one connection that stays in the cache. The others cross more switches, on many connections, and in inference most messages are one packet.
In profiles at 256 ranks, all of the traffic's own code takes 3% of inference and 5% of the shared halo, and the largest parts are the NIC's. So a gain must come from there.
