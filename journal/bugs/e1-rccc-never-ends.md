# E1: an incast under `rccc` never ended

**How it showed.** With 1,023 senders of one packet, delivery stopped after 30 µs and the run went on for ever. So did a flow whose
grants were dropped by a small control queue while its requests were acknowledged.

**Cause.** A flow whose packet was trimmed waits for a grant that nobody has asked for. Its requests asked for nothing, and the empty
grants that they drew went ahead of those. Each answer reset the count that would have given the flow up.

**Fix.** From its fourth request a flow asks for what it needs, and backs off while it is answered, so that a large flood's requests
do not fill the link. Unanswered ones do not back off. The answer to a request is the total of the flow's grants, so a flow that is
answered gets on, and one that is not gives up. A flow that only waits for its turn is never given up.

**Test.** `all_of_a_flood_arrives_under_rccc` and `a_flow_whose_grants_are_all_dropped_still_gets_them` in `ethernet_nics.rs`.

**Cost.** Asking from the first request was tried, and put `poisson_rccc` out of tolerance (it ended 12% early). With this fix and N3, that
case ends 1.8% before the reference (it was 1.1% after), and all 134 figures are within tolerance.

**Checked independently.** Varied grants, queues, planes, losses and outages, in both engines. Nothing broke. Grants of one byte end too, after an event for each.
