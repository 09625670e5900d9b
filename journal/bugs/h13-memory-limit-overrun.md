# H13: `--memory` was overrun by fan-in, and still is when it is small

**How it showed.** A worker that seven others sent to took five times its limit of 16 MiB. With a limit of 0.5 MiB, a worker
took 2 to 4 MiB more than with no optimism.

**Cause.** A speculative send was charged to its sender alone, so its receiver could hold the sum of all senders' limits. And
an arena grew by huge pages of 2 MiB.

**Fix.** A speculative send that leaves its block is charged for every other worker that may send to the same place, at the
room that it takes in a calendar's B-tree. (To charge only its own size left 52 MiB.) Under a limit below 6 MiB, arenas use
small pages. That leaves 1.7 MiB under a limit of 0.5, so **that half is open**. By reading, a block that runs ahead moves its
calendar on, and the model's own pending events then go to the B-tree, whatever the limit.

**Test.** `engine/tests/fan_in.rs`, and for the open half `a_block_that_has_run_ahead_keeps_to_its_limit` in
`engine/tests/known_issues.rs`, which is expected to fail.

**Cost.** A range test for each speculative send. With many workers, each runs less far ahead: with 800 and the default limit,
by about 600 sends to other blocks. A larger `--memory` gives that back. Small limits miss the TLB more often.

**Checked independently.** The fan-in holds. The open half was reproduced: a flood for a block that has run ahead takes 32 MB
in place of 17. That grows with the pending events and not with the limit, so to refuse small limits would not close it.
The test that replaced an ignored one was checked too. It has the same bound, on another workload, and fails alike every time.
