# N2: an idle network was called `saturated`, and a short overload had no warning

**How it showed.** A stream of 40 small messages at a load of 0.1, over long links, got `saturated`, which says that the accepted load is sound. That load was a fraction
of the true one, and `not_steady` was left out. And 20 messages from each source at 1.2 times a link's rate got no warning at all.

**Cause.** Both warnings went by trends. More messages are created than delivered while the wires fill, which was taken for growing queues. A dozen messages show no trend.

**Fix.** A link's sending time in the whole run, over the stream's length, is the load that it was offered, whatever the wires held (`report/link_load.rs`). If that is within two standard deviations
of the link's rate or above it, or hosts get messages faster than they send them, a stream that is not `saturated` is `not_steady`. With over 100 messages from each source the link counts only if they get slower, since adaptive routing fills a link on purpose.
Trends that the wires could explain count only if that load is more than two
above, or messages wait at their sources, or a stream of over 100 clearly gets slower, as in a torus whose packets block each other. A saturated stream's warm-up lasts until the longest idle path has been crossed.

**Test.** In `warnings.rs` of the network suite, `a_light_load_is_never_saturation_however_short_its_stream` and the six after it, and `more_messages_on_long_links_by_chance_are_no_saturation`.

**Measured.** Each design's limit was found by long runs, and 2,597 streams of 12 to 400 messages were run on designs that the rule was not worked out on. Of 1,680 at 0.1 to 0.7 of the limit, 24 were
`saturated` under version 23, and none is now. Of 917 at 1.12 to 1.6 times the limit, 104 had no warning, and now one has none: 400 messages, 12% over.
These streams were run twice, and the rule for hosts came of two that the first time missed.

**Cost.** Only warnings change. Of those overloads 432 are `saturated` where 513 were, and the rest are told to run longer. So are 71 more of the lighter streams, all but one of 40 messages or fewer.

**What failed.** Asking that latency rise, by two and then by four standard errors, left a light stream in a thousand `saturated`, and flows that share a link can all finish late together.
Taking a link that was never idle for proof called streams at half the limit `saturated`. Asking for such a link and a rise left one overload in nine without a warning.

**Checked independently.** 1,464 runs had up to three streams, with distributions of sizes, durations, planes, PFC and hosts. Of 992 light ones 10 were `saturated`, some of them newly: what a longer stream sent later was put down to a short one.
Streams that overloaded hosts only together had no warning, nor had an overload by a stream that the window mostly did not measure. Of 345 lone overloads of 20 to 400 messages, 11 showed no trend and had no warning.
All are mended (`warnings_at_the_margin.rs`): a link that was offered more than it can carry now counts without a trend, unless the routing fills links on purpose (`Rule::is_oblivious`). No light run is `saturated` now, but 38 of 315 short
mixed overloads have `not_steady` in its place, and 18 more of 1,402 light runs are told to run longer. Four more seemed to be missed, but were no overloads: ECMP's limit depends on the seed, and their own long runs are steady. These mends have had no check of their own.
