# One account of what a rank holds and sends

## The problem

Five places divided a layer by the tensor degree, each for itself: training's time, its messages and its memory, and inference's time and its caches. Each left out something else.
Inference had no memory, precision or placing at all. [The bugs](bugs/a-ranks-share-was-counted-five-ways.md) have the figures.

## The design

`transformer/shard.rs` says what the fullest rank has of a layer, and the whole model's weights and widths are private to `transformer`. So no caller can divide them again.
Memory, precision and placing moved beside it, and both kinds of job use them.

| question | chosen | why not otherwise |
| --- | --- | --- |
| More ranks than heads | A rank has whole heads, and a compressed cache whole, as serving engines have. A model that gives no `heads` is still shared evenly. | Refusing it would refuse Llama 3 405B on 16 GPUs, which is how it is served. |
| FP8 on an A100 | A given `precision` is refused. A preset's falls back to 16 bits, with a warning. | Refusing the preset would blame a key that the user never wrote. |
| Caches that exceed the memory | A request waits until its whole cache has room. | A warning can't be given beforehand, since the batch depends on the run. |
| Jobs on the same GPUs | The warning `shared_gpus`, unless one comes `after` the other. | Sharing the time would model a machine that nobody runs. A late `start` does not lift the warning, since the other's end is not known beforehand. |

## The embeddings in the streams

The streams of weights and gradients only counted layers, which are all alike. The two tables are alike too, so they are a second kind of unit, with a fixed place among the layers.
The place must be fixed, since two lanes may ask in different orders at different ranks, and all must start the same collective. A stream goes on whenever any request is unmet, so no choice of places can deadlock.
Streams of their own would have been simpler, but would gather the output layer at the start of a step, where it delays the first layer.
The output layer's forward pass used to be computed before its stage's layers. It now follows them, or its weights would be needed too early.

## Unequal parts of expert groups

The two all-to-alls need runs of equal size. They stay, and the runs of one server share the tokens that cross to it. So the fabric's bytes are exact. What spreads from one run to another of its server goes with the all-to-all along the rails: [at first it was left out](bugs/tokens-never-spread-between-runs.md).

## A preset's batch

With 30 micro-batches on 16 interleaved stages, nearly all are in flight. Three remedies were worked out, and the third was built:

| remedy | with 17 micro-batches |
| --- | --- |
| rounds of fewer micro-batches than stages | It fits, but takes as long as 32 do. |
| no interleaving | It fits, with a bubble of 15/17. |
| 32 micro-batches | It fits, and trains the most tokens a second. |

Rounding always would change the batches of jobs that were sound. So it is done only where it makes the job fit, and `check` prints the batch and the schedule.

## Dividing exposed time

`pipeline` was whatever the other kinds left, and waits within a pass were stretched by the ideal step over its busy time. The first took up every error of the estimate, and the second is too much beside a fuller stage.
Both are now found by running the ideal pipeline again: once with the measured waits added to its layers, and once with the measured mean time of a send as well.
A send's time needs no stamp in the message. Each rank adds the times of arrivals and subtracts those of its sends, and the sum over all ranks is the time in transit.

| | before | now | what a far faster fabric gains |
| --- | --- | --- | --- |
| `pipeline`, with full sharding inside servers | 1.39 ms | 0.01 ms | 0.004 ms |
| `data` and `pipeline`, Llama 3 70B on 16 stages at 100 Gb/s | 0 | 626 ms | 642 ms |

It costs up to two more runs of one rank for each stage, at the end of a job that has a pipeline.

## Against published steps

Nothing was fitted again. The 69 steps on up to 512 GPUs were run as packets:

| | median error of 64 dense steps | their mean | median of 5 with experts |
| --- | --- | --- | --- |
| 0.3.0 | 3.53% | 4.76% | 1.24% |
| this model, with the script as it was | 3.78% | 4.83% | 1.21% |
| this model, with a lone stage's vocabulary in proportion to its layers | 3.40% | 4.74% | 1.21% |

The second row made fully sharded steps quicker for sending more. That was the script's doing: it extrapolates from one and two layers, which don't hide the tables' traffic as many do. The script was changed after that had been seen.
As a check that needs no extrapolation, 15 steps were estimated whole as flows: the eight on more than 512 GPUs, and the seven with one stage, overlap and 64 GPUs or more. None is more than 0.2 points worse than in 0.3.0, and two are over a point better.
