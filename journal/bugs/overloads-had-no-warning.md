# Overloads by lists, services and scale-up traffic had no warning

**Found by** an independent test of warnings.

**How it showed.** A timed list that offered a link twice its rate, a service that was offered 2.7 times what it serves, and a stream that overloaded one scale-up port all had latencies that grew with their length, and no warning. A list that began at 2 s showed an idle network.

**Cause.** Trends were kept only for streams, whose length is known beforehand, and counted only beside a full link of the fabric.

**Fix.** `report/trend.rs` fits a line through a list's latencies, or a service's waits, by sums that need no edges. A clear rise is `not_steady`. So is a tail that gets ever slower while a scale-up switch is in use, and a default window that is mostly over before the first message.

**Test.** `misleading_figures.rs`, in the network's tests.

**Cost.** A few wide sums for each message of a list and each token. That was not timed.

**What is left.** Scale-up ports keep no count of their busy time, so the warning can't name one, and a short stream can miss it by chance. A list that overloads one link with a small share of its messages may show no clear line. A late list's rates are still too low until `output.measure` is set.

**Checked independently.** Growing sizes were taken for growing waits, and an incast of over 21 to 1 for a burst. One busy period at the end of 100 requests passed for an overload, so the slope must now exceed what a random walk gains. All three are mended. One much later message still hides an overload: `one_late_message_does_not_hide_a_lists_overload` is expected to fail.
