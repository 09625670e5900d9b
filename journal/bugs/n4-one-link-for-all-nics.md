# N4: every Ethernet NIC went by one link of endpoint 0

**How it showed.** A flow between endpoints of 400 Gb/s was four times too slow if an idle one of 100 Gb/s had the number 0. Under
`ecmp`, `rccc` filled one of a receiver's four planes.

**Cause.** One congestion control was built for all, from that link: windows, the rate of grants and DCQCN's line rate.

**Fix.** One is built for each bandwidth, and a NIC takes its own. Where flows keep to a plane, a receiver has a pacer for each. The
default queue goes by the fastest endpoint link, and the default timeout by the slowest.

**Test.** `a_flow_goes_by_the_links_of_its_own_endpoints` and `a_receiver_grants_all_its_planes_and_each_no_more_than_it_carries` in
`ethernet_nics.rs`.

**Cost.** Figures move only where endpoints' links differ, or under `rccc` with `ecmp` and planes.

**Checked independently.** Lone flows in random graphs whose endpoints' links differ, each numbered in two ways, and over planes. Nothing broke.
