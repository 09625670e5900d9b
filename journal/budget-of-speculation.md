# One budget for all speculation

**The problem.** Every bound on speculation counted events, and long windows were weighed only between quanta. A wrong guess shows a
handler a state that nobody has tested, in which one event may cost anything. Independent tests of small models found
[a run of 19 MiB that passed 2.5 GiB, and one of 0.2 s that did not end in 60](bugs/guesses-took-all-memory-or-time.md).

**Chosen: measure, and do not count.** The runtime lends the engine a `Meter`, as it lends a clock: the bytes that the thread has
allocated, and its processor time. The engine reads it after each guessed call of the model's, and never on the safe path. The seeded
simulation lends a made-up one.

| | with a history | in a long window |
| --- | --- | --- |
| memory | What a handler allocates is charged to its page of the history, and so to the block's quota. | The block stops between two quanta at three quarters of its quota. At the whole, it gives the window up where it is, and the run rests. |
| time | The worker guesses no more in this round, and the run rests. | The window is given up, and the run rests. |
| a failure that is not a handler's | The run goes back to a checkpoint, and passes that time with care. | The window is given up. |

- **Giving up** is an unwinding, like any panic, and the two share one path. The worker's room for quanta is thrown away, and the
  window is undone everywhere. If the failure was real, the replay meets it in safe events.
- **Time** is weighed in slices of 50 ms of guessing. A slice overruns if its events took 16 times as long as the run takes for each
  event that stands, and 10 us at least, or if it lasted 100 ms more than one such event may. So a model whose handlers are all slow
  still speculates. The whole run then rests for 16 times the slice. The rest travels in the reports, so all hosts agree on it.
- **Safe events** have no budget, since they are right. But a storm among them may lie past the run's first bug, which only the end of a
  round can show. So a turn ends after 2 million events, and a quantum with as many late ones is abandoned and run again with care.

## What was weighed and left out

These were reasoned about, and not built.

- **Counting late events and sends in a quantum** does not see a queue that grows, or a slow call.
- **A rest for each worker or block.** Each of a thousand would stall GVT once for itself.
- **Wall time.** A crowded or paused machine would end speculation for minutes. Processor time takes a system call, so it is read again
  only when the kernel's coarse clock has ticked.
- **A timer's signal** would spare the reading, but could interrupt any system call of a worker's.
- **Pausing a safe quantum** in place of abandoning it. Credits that were counted early would have to be taken back, LP by LP.

## What failed

- The first version gave a window up at one and a half times its quota. Lists grow by doubling and leave their old room behind, so a
  worker took 213 MiB under a limit of 64.
- Under a limit of 8 MiB, a worker took 13 to 16 MiB more than with no optimism, and may take 16. To do without zones and huge
  pages below a limit of 16 MiB was no cure: on 33,024 endpoints two workers then took 149 MiB, against 104 with no optimism. So that slack
  stays, and now and then passes the limit by a little.

## Limits

- One call is never stopped by the budget. `--handler-limit` and the watchdog's gigabyte bound that. Hops are weighed 32 at a time.
- A handler that sleeps takes no processor time. It must not wait in any case.

## Cost

Seconds of committed events, in the optimised build with checks, in turn on a crowded machine:

| | 0.3.0 | with the budget |
| --- | --- | --- |
| `corvane-19k` with 6 messages, on one worker: safe events | 0.95, 0.76, 0.80 | 0.80, 0.74, 0.70 |
| `optimism/shared-cluster` on two hosts: nine tenths in long windows | 3.26, 3.40, 3.97 | 3.76, 3.71, 4.13 |

So the safe path's cost can't be told from noise, and a guessed event takes about a tenth longer.
