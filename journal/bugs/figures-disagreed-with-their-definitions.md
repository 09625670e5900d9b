# Figures disagreed with their definitions, or with each other

**Found by** independent tests of the figures, of `explain` and of upgrades. The laws in `laws_of_figures.rs` all fail on 0.3.0.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A buffer's mean was 5.6 times its peak, and idle links read 100%. | Retries after the last delivery were in the sum, and not in the divisor. | See below. | `a_mean_lies_within_its_bounds_and_is_of_the_window_that_the_result_names` |
| The same, with a reduction in the network. The law found this one. | A reduction's losses are counted apart. | They keep the window open too. | the same |
| The time series showed a draining queue as empty. | A queue was noted only when a packet joined it. | It is noted as packets leave, and for all the time that it is paused. | `the_time_series_has_a_queue_for_as_long_as_it_drains_or_is_paused` |
| `mean_hops` ignored the window. | All packets were counted. | Only those delivered in it are. With none it is null. | `the_mean_path_is_that_of_the_measuring_window` |
| A partial table lacked messages. | Those that their host still held were left out. | They are added. | `the_result_its_tables_and_its_summary_agree` |
| A lone message had a slowdown of 0.035. | Its idle latency was that of any shortest path. | It is that of the quickest. | `no_packet_is_quicker_than_in_an_idle_network` |
| `diff` across releases turned a rise into a fall. | It paired figures by name. | `report/src/meanings.rs` knows which have changed their meaning, compares like with like where it can, and adds a note. | `exposed_communication_is_compared_with_the_bubble_that_it_once_included` |
| `explain` named the forwarding GPU as a message's source. | It went by the packets. | It goes by the manifest, and the time through the server's switch is no delay. | `a_forwarded_message_is_named_by_its_own_source` |
| `explain` left out the link that hung a job. | The run ended at once, so the lost messages were charged with little delay. | A link that lost a message for good comes first. | `the_link_that_hangs_a_job_is_the_first_cause` |
| `--since` dropped messages that waited in a NIC, and missed links that earlier messages filled. | A tracer knows a message by its manifest, which was sent before the checkpoint. | The replay begins a checkpoint earlier, and from the start if it then meets a packet that it does not know. | `messages_that_wait_in_a_nic_at_the_checkpoint_are_explained`, `a_link_that_earlier_messages_fill_is_blamed_for_later_ones` |

## Where an open window ends

No port knows when the last delivery will be, so it can't stop counting there. To find its count at that time afterwards, it would need a log of all that it has sent.
So the window follows the counts: if the packets that are dropped or sent again after the last delivery could fill over 5% of it on one link, it lasts until the network is quiet.
Doing that always would let one lost acknowledgement, and its timeout of milliseconds, ruin the accepted load of a sound run.

**Cost.** In a run whose senders give up after long timeouts, `accepted_load` and all utilisations are now tiny, since the window is mostly idle. Give `output.measure` to see the busy part.
Where paths differ, recording `messages` searches them for each message. `explain --since` is no quicker than a whole replay if there is only one checkpoint before that time, and up to twice as slow if a message outlasts two. None of that was timed.

**Still open.** Grants and acknowledgements after the last delivery are counted and do not keep the window open. In 1 of 1,500 random runs (seed 887), a buffer that held only grants had a mean 4% above its peak.
The time series does not carry over a queue of one or two packets, nor any queue into an interval that is so short that no packet comes or leaves in it.

## What an independent test found in these fixes

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Nine lost acknowledgements stretched a window of 50 µs to 4 ms. | All late packets were taken to cross one link. | If every message has arrived, they must also be over 5% of all packets. | `a_few_lost_acknowledgements_do_not_keep_the_window_open` |
| With traffic that starts at 10 s, a mean was again above its peak. | Late packets are counted in bins of 0.8% of the time, and the last delivery's bin could be left out. | That bin counts. | `retries_keep_the_window_open_however_late_the_traffic_starts` |
| Then traffic that starts at 100 ms had a sixth of its accepted load. | That bin had the early retries too. | Their times count from the traffic's start. A short job long after another can still be so misjudged. | `early_retries_do_not_keep_the_window_open_however_late_the_traffic_starts` |
| `explain` left out the link with 99% of the delay. | Ten links that had each lost a message took all places. | Up to half are kept for the other causes. | `many_links_that_lose_a_message_leave_room_for_the_bottleneck` |
