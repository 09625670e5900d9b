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
