# Why small runs had become slower

**The problem.** Against 0.2.3, `corvane-1k` ran at 0.81 of the speed, `shared-cluster` at 0.89, `on-chip-mesh` at 0.90 and both PHOLDs at 0.94, and `saturate` took 1.4 times as long.

## Wrong guesses

- **The events.** With both builds on one core at once, one worker's processor time was the same within 2% for `corvane-1k` and `phold-remote`, 4% more for the mesh, and 7% more for `shared-cluster`, whose collectives have changed.
- **The crew.** With every worker on duty, or with a crew only where it frees a quarter or a half of the cores, no time changed beyond the noise, and `shared-cluster` took 50 processor seconds for 31. Keeping the crew to its own cores changed nothing either.
- **Yielding at each look** while spinning. To yield only every 30 µs gave 1.45 s against 1.41 for `shared-cluster`, and 1.55 against 1.58 for the mesh.

Against `82387bb5`, which is 0.2.3 with today's 16 codegen units, only `corvane-1k` was slower in a first set, and its runs ranged from 0.25 to 0.47 s. So part of the loss is the codegen units', which cost up to 3%, and 5% for PHOLD, and part was noise.
No one cause was found. What follows makes up for it.

## What gained

On a quiet 32-core machine, in turn. Seconds: the least, the median and the most.

| | `82387bb5` | with huge pages from the start |
| --- | --- | --- |
| `corvane-1k`, eleven runs | 0.249, 0.311, 0.375 | 0.235, 0.251, 0.276 |
| `shared-cluster`, five | 1.70, 1.77, 1.79 | 1.39, 1.41, 1.45 |
| `on-chip-mesh` with 400 messages, five | 1.68, 1.72, 1.88 | 1.58, 1.59, 1.61 |
| `phold-remote`, seven | 1.33, 1.37, 1.51 | 1.29, 1.31, 1.43 |
| `phold-local`, five | 1.27, 1.29, 1.34 | 1.27, 1.30, 1.39 |

**Huge pages.** Workers are processes, so each takes a fault of its own for every page of the shared heap that it touches: others' mail, and each block that it steals or runs solo. All wait for each fault.
Small arenas used to stay on small pages, to save memory. With eight workers or more they no longer do, which costs each worker a few MiB. In one build with a switch, `corvane-1k` took 0.245 s against 0.305.

**A model of one segment has no limit on its lookahead.** It was given none at all, for want of a seam. So one switch with its endpoints ran one event in each round, or speculated on all of them.
`saturate examples/fifo-switch.toml` took 6.0 and 6.6 s against 12.4 and 13.6, though it now confirms its bounds with four more runs. Those were why it had become slower, and searches of larger models still pay for them.

**A quicker logarithm.** PHOLD's handler was 62% of `phold-local`, and nearly all of that was the chain of dependent steps in `libm`'s logarithm, with its division. A table of 128 entries and five terms is within 1.5e-14 of it.
Where that could change the rounding to a picosecond, `libm` is asked, so no delay changes. On one core that gains 9%.

## Removed

| | with | without |
| --- | --- | --- |
| Waking workers that are off duty in the middle of a round: `step-16k` to 400 ms | 3.75, 3.73, 3.84 | 3.79, 3.79, 3.97 |
| … `step-256`; `shared-cluster` | 26.6; 1.45 | 26.7; 1.42 |
| Repeating a lost trial of speculation sooner: `phold-remote` | 1.29, 1.33, 1.50 | 1.29, 1.31, 1.43 |

## What is left

- `corvane-1k` is quicker on 8 workers than on 32, with 558 rounds for 4,700: the first partition cuts inside groups to give each worker a block, and the run ends before the balancer has undone that.
- The scenario's schema takes 12 ms to make, once in the command and once in the template.
- `phold-local` has one block for each worker, so it waits for the slowest core for 30% of the time.
