# A recovery with a long report or plan never got through

**How it showed.** In the recovery simulation, with as many ranges of rows as 1,000 epochs of 100 hosts leave, no commit came again, on 3, 5 or 100 hosts.
Hosts were blamed in turn: `it can't reach host 1`. A round trip takes some 50 ms there; a quicker network would have wasted some epochs at each recovery.

**Cause.** Reports and plans go in parts, with a round trip for each. The leader has its own plan at once, so it began, and gave up on members that were
still receiving theirs. And the time allowed for reports went by their bytes, so a few hosts far apart were left out while theirs were still coming. Each new view change began both afresh.

**Fix.** Nobody gets a plan's last part until all members have the rest (`Epoch::note_receipts`). A host is not overdue while more of its report comes than has
come before in that view change.

**Test.** `a_recovery_gets_through_with_as_many_rows_as_a_thousand_epochs_of_a_hundred_hosts_leave`, which fails without either change. It passed on 100 hosts too.

**Cost.** A plan of more than 8 KiB may take a heartbeat longer. No message has changed. At that size a view change still moves about 8 MB for each host through the leader.

**Checked independently.** It held when a host was killed, restarted, frozen, cut off or mute, or a follower deaf, at 20 instants of such a recovery
(`a_recovery_with_long_reports_gets_through_whatever_strikes_a_host_meanwhile`). A report can't trickle for ever, since only new bytes gain time. But all wait for the slowest link.
