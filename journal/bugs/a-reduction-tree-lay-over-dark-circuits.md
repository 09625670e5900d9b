# A reduction's tree lay over dark circuits

**Found by** an independent test of the network model.

**How it showed.** On a lit ring of six switches, an `in-network` allreduce delivered nothing.

**Cause.** The tree was planned on the topology, which has every link that could be lit.

**Fix.** A tree takes the links that join its group for longest from its entry's start on, and goes round dark ones. If the circuits move the group's paths before the entry could have ended, the scenario is refused.
Where they cut the group in two, it is not: any algorithm then waits, and `gave_up` names the dark link.

**Test.** `a_reduction_keeps_to_links_that_stay_lit_or_is_refused`.

**What is left.** An entry's end, and the start of one that follows another, are known only at their earliest. A job that the network holds up past a change of circuits can still lose its tree, as it does to a fault.
