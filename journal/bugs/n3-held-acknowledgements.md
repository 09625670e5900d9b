# N3: `uet` flows waited a timeout for acknowledgements that were never sent

**How it showed.** A flood into a large buffer took 3.6 times its time on the wire, and a scatter sent 47% of its packets twice,
although nothing was lost.

**Cause.** A receiver held less than `ack_every` for ever, unless a packet asked. A window that shrinks afterwards, or a flow that has its
turn only seldom, does not ask in time.

**Fix.** A receiver acknowledges after two base round trips of silence, and at the latest after half of what the timeout leaves.

**Test.** `no_flow_waits_a_timeout_for_an_acknowledgement_that_its_receiver_holds` in `ethernet_nics.rs`.

**Cost.** A timer for each incoming flow, and some more acknowledgements. Figures move under `uet`. With E1, the worst mean of the comparison
with uet-htsim, that of the small flows of `poisson_rccc`, is 3.3% low, where it was 0.5%. All 134 figures are within tolerance.

**Checked independently.** Varied windows, `ack_every` and timeouts, and lone flows in six topologies. Nothing broke.
