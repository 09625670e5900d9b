# W19: `explain` found congestion in an idle network

**How it showed.** One message of 1 MiB, alone on a path with a link of a quarter of its sender's rate, was said to be
delayed by congestion for three quarters of its latency. In a tapered network large messages could so outrank the real
cause.

**Cause.** The tracer reckoned a message's idle time at the rate of injection, whatever links it crossed. It also
counted the host's own costs, and a short last packet's wait behind its own message, as delay.

**Fix.** The delay is the latency less `idle_latency::along` on the last packet's path, and less the host's costs. Where
bandwidths differ, the tracer counts how many of the message's packets took each link, so that a message that is sprayed
over several slow links is not excused as if it had only one. `links.slow` is still blamed. A message with no delay has
no cause.

**Test.** `a_lone_message_has_no_delay_whatever_its_links` and `a_sprayed_message_is_not_excused_by_its_slow_links`, in
the `explain` suite.

**Cost.** Delays fall where bandwidths differ or hosts have costs. `messages` of a cause no longer counts those that
were not delayed. A replay with mixed bandwidths keeps a small map for each open message.

**Checked independently.** 600 lone messages, in varied networks. Two cousins broke. Waits for a small window were blamed on a slower link, so the idle time now
has a round trip for each window (`a_lone_messages_waits_for_its_window_are_not_blamed_on_a_slower_link`). And a message that was sprayed, or whose
acknowledgements were held, was blamed for waiting behind itself (`a_message_that_waits_only_behind_itself_is_not_delayed`). That costs a replay one more lookup at each hop.

A second check found a third: a sprayed message that is larger than the buffers was blamed for its own back-pressure, in 77 of 400 lone messages.
A blocker now says whether only its own message held it up, and a wait for its credit is then the message's own (`nor_is_one_that_waits_only_for_its_own_credits`).
That fix held in 581 random cases: no lone message had a cause, and the blame among several messages was unchanged.
