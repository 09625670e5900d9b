# N9: the bisection counted local links at the global bandwidth

**How it showed.** A Clos with local links of 100 Gb/s and global ones of 400 Gb/s, narrowest above its leaves, reported
four times its bisection bandwidth. So did a dragonfly+, and a fat tree of three tiers.

**Cause.** A topology gave only the fewest links of any cut, and the inventory multiplied that by the bandwidth of the
highest tier.

**Fix.** `Topology::bisections` gives each cut with its tier, and the inventory takes the one with the least bandwidth.

**Test.** `outcomes::the_bisection_is_the_cut_with_the_least_bandwidth`, in the network suite.

**Cost.** `bisection_bandwidth_bps` changes only where local and global links differ in bandwidth. The optional method
`bisection_links` of `Topology` is replaced.

**Checked independently.** 17 shapes with three mixes of bandwidths held.
