# Estimates by flows

## The problem

One DeepSeek step on 4,608 GPUs was forecast at 370,000 core-seconds as packets, so nobody could search a space of designs. The aim was
1,000 designs in ten minutes on 32 cores, which is 19 core-seconds each, and 180 core-seconds for `step-131k`. On trees under `uet` and
credits, the median error was to be 5%, nine in ten within 20%, and the median of Kendall's tau 0.9.

## What to put in the packets' place

A prototype with its own jobs and topologies was measured against 1,152 runs of packets, on 128 GPUs under `uet`.

| method | median error | worst | tau | speed-up |
| --- | --- | --- | --- | --- |
| **a max-min flow for each phase of a collective** | 3.9% | −33% | 0.93 | 126 |
| a flow for each message | 3.8% | −33% | 0.94 | 40 |
| packets of 64 KiB | 6.8% | +65% | 0.94 | 5 |
| packets of 1 MiB | 16% | +254% | 0.70 | 7 |
| each collective's time from one run of packets | 6.5% | −36% | 0.94 | 1.7 |

A flow for each message pays for the step's 245 million messages. Large packets lose the order of designs as they gain speed. Reused times are blind to overlap.

The prototype also showed what flows can't know, which is why those cases are refused or warned of: buffers below a round trip (−14 to −85%), UGAL
(median 22%), the victim of a lossless incast (−92%), small messages (to −66%), and DCQCN (−81% in a permutation, and a tau of 0.45 over 42 splits of one job).

## How it is built

The patterns and the ranks are the packets' own, on another `Host`. A rank hands a collective over whole. The first time, its phases are walked
through message by message, with the same `Collective::step`, seats and library, and with the packets' routes. That gives each phase's loads and its
time alone. The prototype had a formula for each exchange, and would have needed more for rail trees, forwarding and the library.

The solver is the prototype's, with classes, and with one change: a new flow's rate may wait for 1% of its time, and then counts from its start.

## Speed: what each change gains by itself

Seconds on one busy core, so trust the ratios. "Tensor 4" is the step on `gb200-nvl72` with a taper of 4:1 and `parallel = { tensor = 4, expert = 32, pipeline = 4, data = 9 }`.
"Expert 256" has `expert = 256`, `pipeline = 2` and 40 stragglers.

| | the step | with skew | on `dgx-h100` | expert 256 | tensor 4 | `step-131k` |
| --- | --- | --- | --- | --- | --- | --- |
| every rank runs its program | 3.1 | 8.7 | 23 | 49 | over 60 | not run; 8.7 for an eighth of it |
| one rank for each team | 0.5 | 1.1 | 0.7 | 3.7 | 15.8 | 38 |
| and resources are pruned | 0.5 | | | 1.0 | 1.6 | 38 |

The first version met the aim for the step itself, and missed it for most designs near it. We had guessed that the solver would be the cost. But 70% was the ranks' own
programs, and no part of those was over a quarter.

**Teams.** The ranks of one stage of one replica meet several times in each layer. So their leader runs the program at the pace of the slowest, each of its
collectives is one flow for all the team's groups, and the tallies are filled in for every rank at the end. `computing_ps` and `bubble_ps` stay the packets'.
It costs some accuracy where a team's groups meet different congestion, since all then go at the pace of the unluckiest. In 48 cases of expert training, the error that nine in ten are within went
from 6.7% to 8.3%, and the worst from +13% to +42%, with hashed paths and dead links. We thought of using teams only for large jobs. But then the errors that can be measured, which
are those of small jobs, would say nothing of the large.

**Pruning.** With teams, the solver was 85% of "tensor 4": rings of gradients join all teams, and each flow loads hundreds of ports alike. A resource that another
always fills first is left out, until an unknown demand comes. No estimate changed. In `step-131k` it gains nothing, and takes 100 MB.

**A heap of flows lost.** A solution takes resources from a heap, and most of them have no open flow by their turn. Commit `45fa2e40` takes flows from a heap instead. Three heavy designs went from
8.5, 7.1 and 8.4 s to 11.8, 6.2 and 7.3, and `examples/torus.toml` from 12 s to 30.

What is left: under skew no port dominates another, so little is pruned, and solving is 70% of the slowest designs. A bound that drops ports which are *nearly*
dominated would cut that. In the step itself a third goes on the seats of rings. In `step-131k` nothing is over 12%.

## Accuracy

`scripts/compare-flow` draws the cases. Seed 1 was looked at throughout, and seed 2 for the last choice below. Seed 3 was drawn late, and led to no change;
[the guide](../docs/estimates.md#its-errors) has its figures.

| under `uet` and credits | cases | median | nine in ten | tau |
| --- | --- | --- | --- | --- |
| seed 1, the first version | 432 | 0.4% | 10.2% | 0.93 |
| seed 1, the last | 432 | 0.4% | 8.8% | 0.93 |
| seed 2 | 864 | 0.5% | 9.2% | 0.93 |
| seed 3 | 864 | 0.5% | 9.5% | 0.93 |

Two larger cases: `step-256` is within 0.01%, and two layers of DeepSeek on 288 GPUs with `direct` collectives are 11% too long, with teams or without.

- **Rings that share ports drift apart.** At first a block waited for all other blocks of its step on its port. Without a library, `multi-ring` was then 19 to 44% too
  long, and `axes` on a torus 30%. A block now waits for half of them, which leaves −2 to +11%, and 9%. That half is the only constant that was chosen with errors in view.
- **A silent failure costs a timeout.** With credits and `[hello]`, an all-to-all was 83% short. Flows that cross such a link now wait for one timeout, which leaves 0.0%. Under `uet` it is still 28% short.
  A failure that routers see at once loses a packet only now and then, so nothing is added for it.
- **Acknowledgements** were all charged to the way there. Among 2,000 of the random tests' scenarios, one-way traffic in tiny packets was then nearly twice too long. They now take
  the way back if they are over 5% of the payload.
- **Go-back-N with adaptive routing** was 93% short, since reordering is what takes its time. It is refused.
- **A NIC with credits sends in order, but not strictly.** The prototype had each message wait for all earlier ones. In lists of messages that was often 16 to 28% too long, since a message whose window
  is full steps aside. Keeping order only to each destination was too short about half as often, by up to 31%. That stayed for timed lists.
  We first made it the rule for all, which made a binomial scatter 68% too long: a tree counts on its furthest child being served first. Other lone messages keep the NIC's order.
- **Checked independently, with keys that the studies never vary,** three more cases were far out with no warning. A ring with a window of 64 KiB was 69% short, since its step took the mean hop's time, and the longest hop's connection is serial. Going by that hop left 21%. Counting the window in whole packets, and the last window of each block too, leaves 4%. At 100 Gbit/s with three packets in the window, 12% is left.
  Even spraying over a link at a twentieth of its rate was 13 times too long, since a trimmed packet is sent again on another path. That is refused. `rccc` with a `grant_rate` of 0.3 was three times too short, so a control's own keys now get a warning.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### What an estimate is

The topology, the routing and its hashes, the faults, the servers, the library and the jobs are those that packets have. But
nothing is cut into packets, and nothing has a queue. *Flows* share links, NICs and scale-up ports max-min fairly, and a higher
`class` goes first.

| traffic | its flows |
| --- | --- |
| an allreduce, allgather, reduce-scatter, all-to-all or barrier | One for each phase, such as a lap of its rings. It begins when the last rank has come, and ends for all at once. It is never quicker than its latencies and the library's costs allow. |
| training | The ranks of one stage of one replica keep step, at the pace of the slowest. Their groups' collectives are one flow, and so are their sends to the next stage. A job in a chain of `after` goes rank by rank, which takes 5 to 50 times as long. |
| lists of messages, streams, RPCs, rooted collectives, and all-to-alls whose sizes are drawn | One for each message. Those of a connection keep their order, and so do all of a NIC that has no connections, except in a timed list. |

A flow that is hashed takes the very path that its packets would, so the same flows collide. One that is sprayed or routed
adaptively takes all shortest paths. When a link fails, flows go on with what is left. If its routers are slow to notice, the flows
that crossed it meanwhile wait for one timeout.

A scenario always has the same estimate.

### What it refuses

These scenarios exit with status 2, and the message names the key.

| what the scenario has | keys |
| --- | --- |
| packets that links corrupt | `links.loss`, and any `bit_error_rate` |
| slow links under even spraying, in a fabric that drops or trims | `links.slow` |
| a link that fails silently, with no `[hello]` to notice | `faults` |
| a buffer or a queue that is smaller than its link's round trip | `router.buffer`, `router.queue` |
| waypoints, as with `valiant`, `ugal` and `progressive`, or a rule of your own | `routing.kind` |
| go-back-N where packets overtake each other, as under `roce` with spraying or adaptive routing | `transport.recovery` |
| classes that share by weight | `router.class_weights` |
| switches that reduce, circuits, probes or design bugs | `router.reduction`, `circuits`, `output.probes`, `faults` |
| an expectation of a figure that only packets have, such as a latency's tail | `expect` |

So do `--hosts`, `--from`, `--until`, `--check-handlers`, `--keep-checkpoints`, `--store` and `--etcd`. Flags that only tune a run, such as `--workers`, do nothing.

Other keys for buffers, marking, trimming, PFC, retries and congestion control can't change an estimate, and [a sweep](../docs/screening.md) refuses to vary them.
