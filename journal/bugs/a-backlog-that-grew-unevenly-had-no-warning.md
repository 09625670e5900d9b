# A backlog that grew unevenly had no warning

Its rules for overloads were replaced by [one test](../one-test-of-overload.md).

**Found by** the law of warnings, and independent tests of lists and scale-up ports.

**How it showed.** Latencies grew with the run's length, with no warning: on a ring of FIFO routers, under an overload that set in late, at one port in a short stream, and for lists of very unequal messages.

**Cause.** Every rule asked for even growth: a rise in each quarter, or a line that a random walk can't explain. A real backlog grows in lumps.

**Fix.** `report/backlog.rs` asks whether the backlog ever clears. Its *least* size over the last quarter, in bytes and in the time that it takes to clear, is held against the largest message and against the first eighth.
It serves streams and lists alike. The other rules stay and go first, so their texts are as they were.

**Measured.** Runs with a warning, before and after. The constants were chosen on other seeds. A random fabric's load counts as carried or as an overload by its tail in runs up to 16 times as long.
Elsewhere the load is known: up to 0.8 of the limit, or 1.1 to 1.4 times it. Loads in between are left out.

| traffic | carried: before, after, of | overloads: before, after, of |
| --- | --- | --- |
| the law's random fabrics | 71, 74, 898 | 962, 969, 981 |
| one hot scale-up port of 72 | 0, 0, 91 | 59, 87, 87 |
| 2,000 listed messages, 1% of them a thousand times as large | 0, 1, 84 | 16, 74, 92 |
| the same from four senders | 0, 3, 93 | 6, 63, 85 |
| 300 such messages | 0, 3, 90 | 12, 27, 88 |
| a list of which a tenth takes the link | 0, 0, 28 | 9, 25, 25 |
| an incast with a heavy tail of sizes | 6, 6, 102 | 72, 72, 77 |
| an incast of one size | 0, 0, 80 | 106, 106, 106 |
| light streams on lossy links | 0, 0, 200 | |

That version also asked for more bytes under way late than early. The condition was dropped afterwards: on the first seeds it hid one overload, and spared only runs on lossy links, for which a timeout is allowed anyway.

**What failed.** The bytes alone missed a sixth of the hot ports, and doubled the false warnings of the random fabrics. The time alone warned of a quarter of the short lists that were carried, for one late large message.

**The law** asks for one doubling again. It can't ask for a warning at every one. Seed 275 doubles by chance at a load of 0.18, and falls back. In the first run of seed 766 nothing has happened yet.
So the longer run must have a warning unless the tail has levelled off by eight times the length, and so must the shorter if its own tail had begun to grow. As before, both must have one if the tail doubles twice.
Of the seeds below 1,000, 270 and 766 still break that, where five broke the weaker law. Neither's first run shows any growth. Of the new seeds from 2,000 to 3,499, 3138 and 3448 break it. All four were run up to 64 times as long, and no rule was changed:

| seed | p99 in µs, at 1, 2, 4, 8, 16 and 64 times the length | what it is |
| --- | --- | --- |
| 270 | 7, 14, 38, 66, 148, 761 | An overload of about 4%. Only the first run, of 100 messages, lacks a warning. |
| 3448 | 5, 10, 24, 59, 93, 339 | An overload of about 1%. The first two runs lack one. |
| 766 | 16, 174, 353, 644, 640, 53 | A long spell of congestion under `dcqcn`, which begins after the first run and passes. The runs within it have a warning. |
| 3138 | 4, 8, 15, 6, 6, 26 | The mean stays between 2.3 and 3.4, so the tail seems to double twice by chance. |

**Tests.** `laws_of_warnings.rs`, `a_short_stream_that_overloads_one_scale_up_port_has_a_warning`, `most_overloads_by_very_unequal_messages_have_a_warning`, `a_list_has_a_warning_though_few_of_its_messages_overload_a_link`.

**Cost.** The false warnings above, and two more look-ups for each message of a stream or a list, which were not timed.

**Checked independently.** An idle list whose later messages go further got the warning, and so did a stream beside a job that starts by `after`. Two tiny entries hid an overloaded port, since the rule for scale-up ports had been removed.
That rule is back, entries count from their first message and only if they last, and a list is allowed the longest path. The table was not measured again. The last three tests of `misleading_figures.rs` have these cases.

**What is left.** A list with about three large messages mostly ends before its overload shows. So can a stream: `an_overload_that_has_hardly_begun_has_a_warning` is expected to fail.
