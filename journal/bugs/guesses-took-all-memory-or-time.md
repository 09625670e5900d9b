# A wrong guess could take all memory, or stall a run

**Found by** independent tests of models of one's own, and of the limits.

| how it showed | cause |
| --- | --- |
| A broadcast storm that only a wrong guess starts took over 2.5 GiB, and never ended. | A long window was weighed only between quanta, and a quantum runs all that arises in it. |
| Queues that grew in a long window took 1,111 MiB under `--memory 8MiB`. | Only the first snapshots, events and rows were weighed. |
| A handler that took half a second on a wrong guess kept a run of 0.2 s from ending in 60. | Every bound counted events. |
| Under `--optimism unbounded`, NICs with a backlog made the time quadratic. | Only the default optimism held back after saving a large state. |
| `run.json` counted that saving as useful events. | A large snapshot that was not timed counted as a small one. |
| A storm just after a real bug, and within the lookahead, kept a run from halting. That was only read, and then shown by a test. | A round waits for every turn, and a turn ran all its safe events. The reference did likewise where it runs LP by LP. |

**Fix.** [One budget](../budget-of-speculation.md) for the first three and the last. Every optimism now pays for its large snapshots, and
those that are not timed are charged by their bytes. The reference puts off an LP that has run 4,096 events of its own in a row.

**Test.** `wrong_guesses_keep_to_their_budget_and_no_wake_up_is_lost_or_out_of_order` in the engine's simulation; the two tests of storms in
`habits/guesses.rs`; and `nor_is_it_under_an_optimism_that_is_set`. All fail on 0.3.0. `large_snapshots_among_small_ones_are_counted_in_full`
covers the accounts.
