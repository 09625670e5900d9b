# A large double tree took up to 1.75 times its formula

**Found by** the project's own measurements, and by an independent test of the network model: 64 MiB among 30 ranks on one idle switch.

**Cause.** Not the trees' lockstep, at which [two earlier attempts](collectives-far-from-the-wire.md) aimed. A credit NIC sends one whole message after another, and a chunk was four times the switch's buffer.
When two ranks sent to a third, both were slowed to half the rate, while their other peers got nothing. That is head-of-line blocking.

To show it, the same steps were written out as a GOAL schedule, still in lockstep, and with each chunk cut up. These are times over the formula's:

| a rank's peers take turns after | credits | RoCE |
| --- | --- | --- |
| a chunk of 16 packets | 1.73 | 1.28 |
| two packets | 1.08 | 1.04 |
| one packet | 1.02 | 1.03 |

**Fix.** A step's chunks go to its peers in turn, in slices of whole packets and at least 8 KiB: `traffic/job/slices.rs`.

**Test.** `a_large_double_tree_takes_the_time_of_its_formula`, which was an expected failure. The bound of `a_double_tree_sends_each_vector_twice_in_few_steps` is back from seven chunks a step to the formula's four.

**Cost.** A double tree has more messages, with the same packets.

**Checked independently.** At first the host paid for each slice as for a message. They fell below `rendezvous.from` and were copied, which took 3.3 times as long. And slices took up to 2.5 times as long through a scale-up switch.
Now the host pays for whole chunks, and only what takes a NIC is cut: `a_double_trees_host_pays_for_chunks_and_not_for_their_slices`, `a_double_tree_sends_whole_chunks_through_a_scale_up_switch`.

## Not fixed: under `uet` and `roce`

An independent test of the collectives found that 64 MiB among 30 ranks on one Ethernet switch takes 4,137 µs under `roce` and 4,106 under `uet`, for the formula's 3,007. 256 MiB among 8 takes 1.5 times its formula. 0.2.0 had it too.
By a reading of the code, those NICs serve their connections in turn, whatever the order of the slices. So a later step's chunks take bandwidth from those that are waited for.
It was [fixed later](../library.md#smaller-decisions).
