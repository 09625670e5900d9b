# The default gather, scatter, broadcast or reduce was up to 2.6 times slower than a named one

[A library's rules](../library.md) have replaced the estimates that chose default algorithms.

**Found by** the law that a default is within 1.5 times of the best algorithm, on random trees of up to 128 ranks. It broke for 32 of the first thousand seeds.

**Cause.** The estimate took every rank to send in every step, and multiplied a message's time by the taper and by the ranks on an endpoint.
But a direct gather has only the root's link to wait for, and the first steps of a binomial tree have one sender, then two. It also took every step among servers' leaders to go the furthest way.

**Fix.** No link is shared by more ranks than are sending. Leaders' steps go by their own distances, if a server's ranks are a power of two.

**Test.** `a_default_algorithm_takes_at_most_half_as_long_again_as_the_best`. Four of its usual seeds failed before the fix. It draws credit routers with adaptive routing only.

**Cost.** These defaults move. Of 400 other random collectives on trees, dragonflies and tori, 50 became quicker, by up to 3.1 times, and three slower, by up to 1.29.

## Left open then

Four of the thousand seeds still broke the law. [A new estimate](defaults-went-by-crude-formulas.md) has since fixed them.

| seeds | the default takes | why |
| --- | --- | --- |
| 369, 551 | 1.8 times `double-tree`, for a small allreduce with four ranks on an endpoint | The estimate has every level busy in every step. No change was tried, since it could move the defaults of very large allreduces. |
| 640 | 1.53 times `binomial`, for a scatter from a server of two NICs on a taper | This is new with the fix: the old estimate of `direct` was so high that the tree won. |
| 646 | 1.56 times `hierarchical`, for a broadcast among twelve servers | It keeps `multi-ring`. Which estimate is out was not looked into. |
