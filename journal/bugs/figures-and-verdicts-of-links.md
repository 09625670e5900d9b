# Figures and verdicts about links were wrong at their edges

**Found by** independent tests of results, and the last while looking into `explain` with flits.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A partial result had drops, and rows, past its time. | A port counts a drop when it books the packet. | `Upcoming` keeps the drops that lie ahead, and a partial result takes them back. No event is added. The notice that fails a message now waits for the drop. | `no_packet_is_dropped_before_its_link_fails` |
| `peak_queue_bytes` stopped at 4 GiB. | A port has 32 bits for it. | A larger peak goes into its counters. | `a_queue_of_over_four_gibibytes_has_its_true_peak` |
| With 600 changes of circuits, `check` found a cycle and the run said `deadlock_free`. | The run took the default channels to suffice for any detours. | It searches too, once three channels for each change are more than a router can have. | `a_run_has_the_verdict_of_check_however_often_circuits_change` |
| A lone message on four connections in three planes had a slowdown of 1.4. | Each part's packets were rounded down. | Their sum is. | `a_lone_message_whose_parts_differ_in_length_has_no_slowdown` |
| With FIFO inputs, `explain` missed a slow link. | Each packet's wait went to those ahead of it, and so to nothing. | If they kept its own output full, it goes to that. | `a_slow_link_is_blamed_though_its_packets_wait_only_behind_each_other_in_a_fifo` |

**Cost.** A credit port has 8 bytes more, and routers with links of 8 Tb/s or more leave the fast path. A run with over 80 or so changes of its links pays for the search, and may get the warning `may_deadlock`. None of that was timed.

**Still open.** With fewer changes and very long detours, `check` and a run could still disagree. An idle latency can be short by up to a packet's time, since a hash picks the plane of a short last packet.
`explain` still misjudges flits, and refuses reductions. Both need it to follow another kind of event, which was not built.
