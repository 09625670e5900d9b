# N14: Ethernet NICs never warned of a small window

**How it showed.** A lone `uet` flow with a window of 8 KiB took 18 times its time on the wire, with no `window_limited`.

**Cause.** Only NICs with credits observed the time for which a full window kept their link idle.

**Fix.** An Ethernet NIC does too, if the flow's last packet was new and filled the largest window that its congestion control allows
(`Control::is_at_largest_window`). A window that congestion has shrunk, a wait for a turn at the receiver and a wait after a trim do not count.

**Test.** `a_small_window_gets_a_warning_only_where_it_holds_flows_back` in `ethernet_nics.rs`.

**Cost.** No figure moves. A congestion control of a user's own gets the warning only if it implements that method.

**Checked independently.** 300 lone flows, with and without small windows: each that took a quarter longer than its time on the wire was warned of, and none at full speed. Nothing broke.
A second attempt compared 200 floods, shifts and lone flows on mixed links and planes with the same under larger windows. No warning was missed where those gained a quarter. But a flood under `rccc`
was blamed on its first window, since waits for grants and for a shrunken window were left out of a sender's time. They now count, as with credits
(`a_flood_that_mostly_waits_for_grants_is_not_blamed_on_its_first_window`). In 14 of the 150 runs that are still warned, a larger window ends no sooner. The warning goes by senders' waits
on uncongested paths, and can't tell whether another link would then set the pace.

**Checked independently.** Of 200 more runs, 165 were warned, and 13 of those gained under 3% from the window that the warning names. In five of them a link was never idle, so the warning was false. A lone job like that
no longer gets it (`a_job_that_keeps_a_link_full_is_not_held_back_by_its_window`). Five others gain 2 to 3%. The last three gain nothing.

**A slower link.** With any window, a lone job lasts for as long as its busiest link sends, and for one crossing besides. It now gets the warning only if that leaves 5% to gain
(`nor_is_one_that_would_only_overload_a_slower_link` and the test before it). 400 new jobs were run with windows of up to 64 times the size. Of the warned, those that gain under 3% fell from 19 of 168 to 2 of 147.
Of 169 that gain over 5%, 26 have no warning, where 23 had none. Of 149 that gain over 10%, 12 have none, as before: a window that is full on a congested path is not blamed.

**Checked independently.** 400 new jobs. A ring was blamed although its window covered a slower link that its flows could not avoid, which now excuses a wait (`nor_is_a_ring_whose_waiting_senders_do_not_set_its_pace`).
And a wait behind a single packet counted as congestion, which hid gains of up to a third (`a_wait_behind_one_packet_is_no_congestion_that_excuses_a_small_window`). Of the jobs that gain over 10%, 7 have no warning where 11 had none, and no false one is new.
With no congestion control, a flow that had sent all its packets counted as filling its window, so a ring of 10 KB messages was blamed on one of 1 MiB (`a_fixed_window_that_no_message_fills_is_not_named`). These three mends have had no check of their own.

**Still open.** Of 168 warned, 5 gain under 3%, mostly because a larger window brings trims, which a run with the small one can't see. The text now says that only another run can tell. That and a missed warning are expected failures in `warnings_at_the_margin.rs`.
Asking for 10% to gain lost 16 true warnings to remove one false one. Excusing a window that covers all the ways out of its first router lost two and removed none. Blaming every full window while no link is busy for 75% of the time found three and added a false one.

**A third attempt.** 1,621 new jobs were run with windows of 2, 4 and 16 times the size. Of 760 warned, 29 gain under 3%, and 33 of the 737 that gain over 10% have no warning.
Blaming congested waits too, in a lone job whose messages all start together while no link is busy for 80% of the time, found 7 of the 33 and added no false one. It was left out, since it would blame an incast that a loss or a rendezvous draws out, and those jobs had neither.
No rule removed false warnings without losing true ones. Eleven of the 29 are beside `buffer_limited`, but silence there loses 7. Silence where congestion control held senders for longer removes 3 and loses 1. On 745 of the jobs, silence after marks removed 2 and lost 5.

**A window just above a batch of acknowledgements.** A lone `uet` flow of 1,500 B packets takes 508 µs with a window of 20 KiB and 350 µs with 64 KiB, and had no warning. A wait was excused if the window was 1.5 times what a link on its path carries in a round trip.
That factor stood for acknowledgements that come in batches, but on a short path a batch of 16 KiB is more than the whole round trip. The window must now cover both, and so does the one that the warning names: at 12 KiB it named 16, which is 64% slower than 32.
Test: `a_window_just_above_a_batch_of_acknowledgements_gets_its_warning`, which was an expected failure. It now tries 13 windows, in both directions.

400 random `uet` jobs with windows of 12 to 40 KiB were held against four times the window. Of the 125 that gain over 10%, 5 have no warning, where 7 had none. No other verdict changed, and 3 of the 137 warned gain under 3%. Those eight were not traced. No figure moves.
