# A training step as it is done now

## The problem

Six cases showed that a step's time, or what was said of it, would lead a designer to the wrong fabric:

| case | before | now |
| --- | --- | --- |
| One stage of DeepSeek-V3, at 6e14 operations a second. The whole step was measured at 19.9 s. | 32.9 s, of which the network added 17 | 9.2 s, and 1.3 |
| A skew of 0.0001 under a thin spine | 8.76 ms for 1.35 | 0.83 ms for 0.83 |
| Four stages on links of 1,000 Tb/s | 43% "exposed communication" | none; it is the bubble |
| 131,072 tokens through one layer of Llama 3 405B | 10.75 s | 7.48 s, and arithmetic gives 7.46 |
| Two expert groups of 64 on two racks of 72 | 1.7 times the time with a rack each | the same time |
| Llama 3 70B with no split | won a sweep | needs 632 GB, and says so |

## Schedules as lists

1F1B was a formula from a pass's number to the pass. Zero-bubble and DualPipe could have had one too, but memory needs a walk through all passes anyway, and DualPipe's eight phases read well only as a list.
So each stage has a list of turns, of 24 bytes each, which limits an iteration to 2²² forward passes.

A turn has up to two passes, each in a lane of its own, and the lanes share the processor. That one mechanism gives both DualPipe's paired chunks and the overlap of experts without a pipeline.

The first version let the two lanes wait for their inputs separately. That was a wrong guess: DualPipe's bubble came out at half of its report's, because a forward pass ran ahead of the pair that it belongs to.
With p = 8, F = W = 1 and B = 2, in a small model of the lists:

| a pair begins | and sends | bubble |
| --- | --- | --- |
| each pass by itself | each pass by itself | 3 |
| each pass by itself | at its end | 6, but 9.0 for the formula's 9.75 with F = 1.25 and B = 2.5 |
| **when both inputs have come** | **each pass by itself** | **6, and 9.75** |
| when both inputs have come | at its end | the same, but no send is hidden |

## The cost of overlap

A rank loses a share of its rate while a collective is under way. Timers can't be cancelled, and a computation can't know at its start how long it will be overlapped.
So the rank runs up a debt, and pays it when the computation's own time is over. That payment may be overlapped too, and the series ends within six terms, since under 1/128 is carried to the next computation.
Charging each collective's whole time to computing would have been simpler, but would count the part that is exposed anyway twice.

## Tokens by server

A draw for each token would cost far more than the messages do. Messages have their expected sizes, from the chance that k draws without replacement take any of a server's experts.
The crossing and the spreading are two all-to-alls that start together, since real kernels stream one into the other. Their sizes are continuous in the skew, and their paths don't depend on it.

## Finding the bubble

A formula holds only for equal stages with no stragglers. The executor itself is exact, so the end of a run takes one rank for each stage through its list again, with collectives that take no time.
It does that once for each distinct set of stages that have stragglers. A stage goes at the pace of its slowest rank with its busiest expert's load, which is too slow if those differ, so the bubble is capped at the idle time.

Dividing the rest by kind has no exact answer. Counting each wait for a neighbouring stage as `pipeline` would blame the fabric for a slow tensor group.
So waits inside a pass are stretched by the ideal pipeline's time over its busy time, and `pipeline` gets only what is left.
At first `data` had only the first stage's losses. In `examples/llama3.toml` without interleaving, that left 105 ms to a pipeline whose sends take next to nothing: overlapped gradients slow the last micro-batch at each stage in turn.

## A preset's output layer

A layer of Llama 3 405B has 3.2 billion weights, and its output layer 2.1. Studies often cut a preset to a few layers, and the output layer would then be 40% of the step. So its `vocabulary` shrinks with `layers`.

## Against published steps

The rates and bytes began as those of an analytic model that was fitted to 77 published steps. With warpsim in the loop they already met our aims, so they were not fitted again: see [the figures](../docs/hardware.md#gpus).
Dense rows are within about two points of that model, except Llama 3 405B, which is four points quicker here. So is DeepSeek-V3 on 16 stages of B200s, by 16 points. A likely cause is that the model adds the output layer to an average stage, and warpsim to one with fewer layers.

## The benchmarks

`scenarios/steps` had no mask. With `attention_flops` at half of `flops`, each of their computations has the same picoseconds as before. That needed the parts of a pass to be rounded before they are added.

## The rules in full

These are the rules in more detail than the manual gives. [One account of a rank](one-account-of-a-rank.md) says what has changed since 0.3.0.

### Where the time goes

The result has the figures of any job, and these:

| key | meaning |
| --- | --- |
| `computing_ps` | What the average rank computes, at its full rate. It includes recomputation and the optimiser. |
| `bubble_ps` | The idle time that a network which takes no time would leave: filling the pipeline, and waiting for fuller stages, stragglers and busy experts. |
| `exposed_communication_ps` | The rest of `iteration_time_ps`, and so the most that a better network could gain. |
| `exposed_by_kind_ps` | That, divided among `tensor`, `context`, `expert`, `data` and `pipeline` |
| `memory_bytes` | What the fullest rank holds |
| `tokens_per_second`, `flops_per_rank` | Divide the last by a GPU's peak to get its utilisation (MFU). It counts attention as causal, and nothing that is computed again. |

The division by kind is an estimate. It goes by the ranks that set the pace, which are each stage's straggler or its busiest experts, and by what they lose beyond what they would on an ideal network.
The first three kinds get the waits for their collectives and the cost of overlap, with the time for which that holds up other stages.
`data` gets the first stage's waits for weights and gradients and what their overlap costs, and `pipeline` what messages of the measured mean time add to the ideal pipeline. All five are then scaled alike. To be sure what a faster link gains, run with it.

### Looking at a step

```console
$ warpsim trace interleaved --out step.json --ranks 0,8,16,24
step.json
```

Open the file at [ui.perfetto.dev](https://ui.perfetto.dev). Each rank has a track for its computing, one for each kind of collective, and one for its waits for other stages.
Computing is `forward`, `backward`, `input-gradient`, `weight-gradient`, `optimiser`, or `slowed` for the time that overlap adds. A run records up to 32 ranks of each job, evenly spaced,
and without `--ranks` the file has them all. It works for any job.

### A model of your own

```toml
[[traffic]]
kind = "training"
layers = 32
hidden = 4096       # h
vocabulary = 50000  # V
sequence = 2048     # s
batch = 512
micro_batch = 1     # b
parallel = { tensor = 8, context = 1, expert = 1, data = 16, pipeline = 4 }   # t, c, e, d, p
stragglers = { count = 2, slowdown = 1.3 }
```

The d × e replicas share the batch, so each has m = `batch`/(b d e) micro-batches. A rank has n = bs/c tokens of each. `stragglers` are drawn at random, and compute `slowdown` times as long.

| a layer's | is | by default |
| --- | --- | --- |
| width of attention, w | `attention_width` | h |
| keys and values for a token, K | `kv_width`, or 2w × `kv_heads`/`heads` | 2h |
| weights of attention, A | `attention_weights`, or h(2w + K) | 4h² |
| weights of a feed-forward block, F | 2h × `feed_forward`, or 3h × that if `gated` | 8h² |

With `experts` = E > 1, each token goes to k of them (`experts_per_token`, default 2), and each rank has E/e. In a dense model k = 1. Every token also goes through S `shared_experts` at its own rank.

**Placing.** The job has t × c × e × d × p ranks, which are the first of its `endpoints`. The kinds vary among the ranks in that order, the first fastest, unless `parallel.order` gives another.
A tensor or expert group that fits in a server with a scale-up switch stays in one: expert groups of 64 leave eight GPUs of each 72 idle. A larger expert group
lies in equal parts if those fill over half of a server, so one of 128 takes 64 of each 72. That does not happen if too few endpoints would be left,
or if `endpoints` lists or counts them. The run then warns of a `split_group`, as it does for a tensor group that is larger than a server, and for unequal parts.

### What a rank does

For one micro-batch, each layer does these in turn going forward. Sizes are in elements of `element` (default 2 B). What involves a group of one is left out. Tokens are shared evenly, even if they don't divide. So are heads, unless the model gives their number: a rank then has whole ones, and its share of w, K and A is theirs.

| | work | size |
| --- | --- | --- |
| 1 | an all-gather in the context group | bsK/t |
| 2 | attention, with its products | 2n(A + sw)/t operations |
| 3 | an allreduce in the tensor group | nh |
| 4 | tokens go to their experts | nh/t for each copy |
| 5 | the feed-forward blocks | 2n(k + S)F/t operations |
| 6 | tokens come back | as 4 |
| 7 | an allreduce | as 3 |

Going backward the order is 4, 5, 6, 7, 1, 2, a reduce-scatter as large as 1, and 3. With `parallel.sequence = true`, each allreduce is an all-gather before its block and a reduce-scatter after it.
The last stage also has the output layer, of 2nhV/t operations. A pass first waits for nh/t from the same rank of the neighbouring stage, and ends by sending that much on, without waiting for it to arrive.

`recompute = "full"` repeats a layer's forward pass before its backward pass, with its collectives. `"attention"` repeats only attention, without its products.

`algorithm` is used for each collective that has it and whose group suits it, and the rest use their defaults. If none can use it, it is reported as ignored.

#### Computing

A pass takes the sum of three times. A machine gives all three rates. With `host.flops` alone, attention has that rate too, memory takes no time, and the summary says so.

| | its rate | going forward | going backward |
| --- | --- | --- | --- |
| matrix products | `host.flops`, or twice that in the layers with `precision = "fp8"` | as above | twice that |
| attention | `host.attention_flops` | 2nsw/t operations, since it skips the masked half | 2.5 times that |
| … with `attention = "unfused"` | `host.flops`, and memory | twice those operations, and 17 B for each score | twice that |
| memory traffic | `host.memory_bandwidth` | 4.3 B for each weight; 42 B for each element of the input and of half the feed-forward activation; 52 B for each element that is routed to an expert | twice that |

Reading the weights is what makes small micro-batches slow. The output layer moves 42 B for each of its nV/t results, both ways together. At the end of an iteration, the optimiser moves 41 B for each weight that it updates.

#### Experts

A token crosses the fabric once for each other server that has any of its experts, on its own rail, and spreads inside that server. So the group does an all-to-all along each rail and one in each server, at the same time.
Messages have the sizes that tokens give on average if each draws its experts within `servers_per_token` servers. Without scale-up switches, a token goes once to each rank that has any of its experts.
Under FP8 it goes out with 1 B for each element and comes back with 2, unless `element` is given.

Naming `direct`, `pairwise` or `bruck` as the algorithm gives a library's plain all-to-all instead, with a copy of a token for each of its experts.

`expert_skew` = z gives the i-th most popular expert tokens in proportion to 1/iᶻ, but no expert a token twice. Experts are dealt to ranks at random, alike in all layers and replicas.
A rank receives, computes and returns its experts' share, in all-to-alls that are always `direct`.

#### Schedules

A backward pass B has two parts: the input's gradient, which the stage before waits for, and the weights' gradient W, which takes as long as the products of a forward pass F.

| `schedule` | order | bubble, with equal stages | needs |
| --- | --- | --- | --- |
| `1f1b` | Stage i takes p − 1 − i micro-batches forward, then goes forward and backward in turn. | (p − 1)(F + B) | |
| … with `interleave` = v | The layers are cut into pv virtual stages, which are dealt to the stages in turn. | that over v, if m ≥ p | |
| `zero-bubble` | As `1f1b`, but stage i puts off each W by i micro-batches (ZB1P). | (p − 1)(F + B − 2W) | |
| `dualpipe` | Half of the micro-batches enter at each end. A rank holds two stages, and sums their gradients with its mirror image's. | (p/2 − 1)(F + 2B − 3W) | even p and m, and m ≥ 2p |

Any number of layers will do. The first and last stages get the fewest. An iteration has 4,194,304 forward passes at most, counted as m × p × v.

#### Weights and gradients

They move a layer at a time. There are (A + F + SF)/t among the c × e × d ranks that hold them in a dense model.
Otherwise there are (A + SF)/t among those, and then FE/et among c × d. A gradient's elements have the size `gradient_element`. The embeddings and the output layer have hV/t each, and move like a layer at their place in a pass.

| `sharding` | a layer's weights | its gradients |
| --- | --- | --- |
| `none` | stay | an allreduce, once the last micro-batch has gone back through it |
| `optimizer` | an all-gather at the start of an iteration, which its first pass waits for | a reduce-scatter, at that same time |
| `full` | an all-gather for each pass, while the layer before computes | a reduce-scatter after each backward pass |

A rank begins its next iteration when it has finished all of it.

#### Overlap

`overlap` lists the communication that runs beside computing. It is `["data"]` by default.

| | runs beside | and otherwise |
| --- | --- | --- |
| `tensor` | its own block's matrix products | before and after them |
| `context` | attention | before and after it |
| `expert` | another micro-batch: one goes forward while another goes backward, with or without a pipeline. Under `1f1b`, that keeps more of them in flight. | in its own pass |
| `data` | other layers' work | before the first pass and after the last, or between layers if the `sharding` is `full` |

Overlap is not free. While any of its collectives is under way, a rank loses the share `host.library.overlap_cost` of its rate of computing, and that counts as exposed communication.
A machine sets 0.45, which Stas Bekman's *Machine Learning Engineering* measured for FSDP. It is the least certain figure here, and decides how much a slow fabric hurts, so vary it.

### Memory

`memory_bytes` is the peak of the fullest rank. Above `host.memory` the run still gives its times, with the warning `out_of_memory`.

| | bytes |
| --- | --- |
| weights and gradients, with the embeddings of the first and last stages | `element` and `gradient_element` for each. Under `full` sharding, only the rank's share and two whole layers. |
| the optimiser's state | 12 for each weight, or for each of the rank's share under any sharding |
| each layer that a micro-batch has yet to go back through | For each token, 2/t for each element of 2 × `attention_width`, `kv_width`, and twice the width of the feed-forward blocks that it goes through. And 2 for each of 5 × `hidden` and of its copies for experts, or 2/t with `parallel.sequence`. In a plain model that is nh(10 + 24/t), or 34nh/t. The experts' parts are those of the busiest rank. Half that under FP8, or only the input with `recompute = "full"`. Unfused attention that is not recomputed adds 5 for each score. |
| the layer that is being computed again | all that it did not keep |
| the output layer, for each micro-batch that has yet to go back through it | 4nV/t |

A library's buffers are left out, so leave some room.
