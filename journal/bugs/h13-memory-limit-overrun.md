# H13: `--memory` was overrun by fan-in, and when it was small

**How it showed.** A worker that seven others sent to took five times its limit of 16 MiB. With a limit of 0.5 MiB, a worker
took 2 to 4 MiB more than with no optimism.

**Cause.** A speculative send was charged to its sender alone, so its receiver could hold the sum of all senders' limits. And
an arena grew by huge pages of 2 MiB.

**Fix.** A speculative send that leaves its block is charged once for each worker of the run. Under a limit below 6 MiB,
arenas use small pages.

**Test.** `engine/tests/fan_in.rs`. None shows the small pages, whose effect is too near the noise of a loaded machine.

**Cost.** A range test for each speculative send. With many workers, each runs less far ahead: with 800 and the default limit,
by about 1,700 sends to other blocks. Small limits miss the TLB more often. A limit of a few KiB is still less than one page of
history for each block, and is neither kept nor refused.
