# N1: the steady window followed the first endpoint's link

**How it showed.** With `links.slow` on router 0, `measure = "steady"` reported an accepted load of 0.0016 where 0.1 was
offered and carried. The same network with another router slow reported 0.1.

**Cause.** The time for which a stream offers its full load was worked out from its first member's bandwidth. With a
slow first member, the window lay after all others had finished.

**Fix.** That time is now the one of the fastest of the members that send, and the mean gap is that of their mean
bandwidth. Neither depends on how endpoints are numbered.

**Test.** `measuring::the_steady_window_does_not_depend_on_which_endpoints_are_slow`, in the network suite.

**Cost.** The window, and all that is measured in it, changes where a stream's first member is slower than another.
Building such a stream reads each member's link once.

**Checked independently.** 18 cases with slow routers, under three patterns, held.
