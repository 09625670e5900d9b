# N2: an idle network was called `saturated`

**How it showed.** A stream of 40 small messages at a load of 0.1, over long links, got `saturated`, which says that the
accepted load is sound. That load was a fraction of the true one, and `not_steady` was left out.

**Cause.** More messages are created than delivered while the wires fill, and that was taken for growing queues. A
saturated stream's warm-up was then taken to end with its quickest packet.

**Fix.** In a stream that is younger than its slowest message, growth counts only if something shows queues: latency
rises with it, messages take far longer than packets, or a link is never idle. Otherwise the window includes the
warm-up. A saturated stream's warm-up lasts until the longest idle path has been crossed. Asking only that latency rise
was rejected, since flows that share a link can all finish late together.

**Test.** `warnings::a_light_load_is_never_saturation_however_short_its_stream` and
`a_short_overload_over_long_links_is_still_saturation`, in the network suite.

**Cost.** Only warnings change. A saturated run whose window begins within the first crossing now gets `not_steady` too.
A first version took a host's rendezvous for a queue. An overload that ends before its first messages have crossed the
network is now `not_steady` only.

**Short overloads.** 20 messages from each source at 1.2 times a link's rate got no warning. Now a stream is `not_steady` if a link was never idle
and its messages got slower (`a_very_short_and_mild_overload_has_a_warning_too`). Of 300 overloads of 12 to 60 messages, 57 had no warning, and now 5 have none.
No warning of 300 lighter streams changed. Those 5 were at most 23% over the limit, with so few random arrivals that a load just under it could
have drawn the same. `so_has_one_of_a_dozen_messages` is expected to fail.

**Checked independently.** Of 607 light streams, 4 were still called `saturated`: the last quarter had more long paths by chance. A rise must now be four
standard errors (`more_long_paths_in_the_last_quarter_by_chance_are_no_saturation`). That leaves 1 in 1,001, of 12 messages from each source, which is `not_steady` too.

**Checked independently.** After the second fix, none of 221 light streams was called saturated, and 109 of 112 overloads were.

**A swell by chance.** The random scenarios found one more, in 5,000 light streams: it was older than its slowest message, and by chance had more on its long links at the window's end.
Growth within four standard deviations of that number now needs another sign of queues too (`more_messages_on_long_links_by_chance_are_no_saturation`).
