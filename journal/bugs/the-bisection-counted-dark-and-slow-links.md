# The bisection counted dark and slow links at their full rate

**Found by** an independent test of circuits, and for `links.slow` a reading of the code.

**How it showed.** Eight routers whose circuits light a ring of 0.8 Tb/s had a bisection of 6.4 Tb/s, and met a bound of 4.

**Cause.** The inventory took the topology's formula, which knows only the tiers' bandwidths.

**Fix.** The figure is null if any link between routers is slow or ever dark, as it is for a graph. The narrowest cut may then be any, and finding it is NP-hard.

**Test.** `a_bisection_that_may_cross_dark_or_slow_links_meets_no_bound`.

**Cost.** Such a design has no bisection.
