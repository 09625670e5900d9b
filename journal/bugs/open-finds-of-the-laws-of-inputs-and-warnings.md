# What the laws of inputs and of warnings found, and is still open

Both run on the random fabrics of `laws.rs`. The second has [since been mostly fixed](a-backlog-that-grew-unevenly-had-no-warning.md).

## Endpoints' numbers draw the paths

Writing out the schema's fixed defaults changed nothing in a thousand seeds. Nor did renumbering the routers in their order, in a hundred.
Renumbering the endpoints changes nothing where each pair has one path. Elsewhere it often changes the times of deliveries.

**Cause.** An endpoint's number goes into the hashes that choose paths, planes and entropies, and seeds its NIC's random numbers.
A fix would look up positions for each packet, or number the endpoints afresh inside the model.

**Test.** `renumbering_a_files_endpoints_draws_no_other_paths`. It has [since been fixed](graphs-redrew-traffic-and-paths.md).

## A tail that doubles can lack its warning

The law first asked for a warning whenever twice the run had 1.8 times the 99th percentile. That broke for 11 of a thousand seeds, but in six of them the tail did not double again in four times the run.
So it now asks for both doublings, and five seeds break it.

| seeds | how it shows | expected failure |
| --- | --- | --- |
| 105 | Four FIFO routers in a ring, at a load of 0.84: 211 µs on a path of 2.4, with no warning. Four of five other seeds of that scenario have one. | `an_overload_of_a_ring_of_fifo_routers_has_a_warning` |
| 474, 499, 502, 766 | The tail is under 17 µs in the first run, and 2.5 to 11 times that in the second. Neither has a warning. Probably the overload sets in late, and `saturated` needs growth in each quarter of the window. | `an_overload_that_sets_in_late_under_dcqcn_has_a_warning` |
