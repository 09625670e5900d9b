# Collectives escaped the library's limits, or depended on what should not matter

**Found by** independent tests of the library, of files and of figures.

| how it showed | cause | fix |
| --- | --- | --- |
| `double-tree` ignored `share`, and a gather's root filled its whole port. | Sliced steps returned before the cap, which knew only what a rank sends. Packets and flows each had a copy of that. | Both call `Exchange::least_time` in every step. It counts what is sent, what is received, and what goes to switches that reduce. |
| A scatter of 64 KiB took twice as long as one of 96 KiB. | The protocol was chosen for the mean rank. | Each phase is estimated by its busiest. |
| With ranks dealt round the servers, an allreduce took four times as long, an all-to-all 62% longer, and a small `multi-ring` crossed the fabric at every step. | Only several rings together were ordered by server. | A `Seating` orders the group for any algorithm. |
| A small allreduce among 130 ranks took 8.5 times as long as among 128. | Without a power of two, `mpi` took a ring. | It folds the surplus ranks, as MPICH does. |
| A GOAL message waited for an earlier one with another tag. | There was one queue for each source. | It passes if the oldest receive that fits it names its tag. The pairs are then those of MPI's order. |

**Choices.** MPICH folds a vector of any size, which doubles a large allreduce's time. The ring stays for large vectors: [the threshold](folding-outlasted-its-gain.md) was at first blocks of 32 KiB.
MPICH's default allreduce has one phase in each node and one among nodes. Seating the ranks puts the same bytes on each link, with no further algorithm.

**Limit.** A receiver can't know sizes that its senders draw at random, so those are capped only where they are sent.

**Tests.** The laws in `collective_laws.rs`, and `a_message_waits_only_for_an_earlier_one_that_its_receive_could_take`.
