# E3: a failed message was still tried, packet by packet

**How it showed.** One dead router under an allreduce: the last packet arrived at 19 ms, and the run lasted 98 s. It now lasts 0.3 s.

**Cause.** A sender gave up single packets, so each window of a message, and of all behind it, took another 51 ms.

**Fix.** A message is given up with its first packet. Once what was given up with no answer in between would fill the window 32 times,
the whole backlog for that destination fails. The destination is told of a message that it has open, so that it can forget it.

**Test.** All but the first two of `crates/network/tests/network/endings.rs`.

**Cost.** An outage of over 0.2 s (by default) now fails messages that waited it out before. Runs that give nothing up, such as the kept
ones, do not move. Giving a message up with its first packet at any `max_retries` was tried. With no retries and a short timeout, a
network that dropped nothing then lost messages. So with fewer than 8 retries only the second rule applies.

**Checked independently.** Varied transports, faults and retries, in both engines. One thing broke: on the defaults, a flood of 499 senders at 1 Gb/s, which
drops nothing, lost every message, since its queues outlast the retries. So a sender that has had an answer later than its timeout also
goes by the second rule alone (`a_flood_that_loses_nothing_is_delivered_although_its_queues_outlast_all_retries`). That does not help
a sender whose very first answer takes longer than all the retries, as among 59 at 10 Mb/s. It can't tell that from a dead destination, and its message fails.

Asking for a link that is lossy or has been down was tried next. It held with dead and repaired routers, total loss, a split graph, a deadlock and what-ifs, but with such a link
the flood still failed. And by the second rule, so did one anywhere whose first answers took four windows.

**The last fix.** A packet's last four transmissions are marked, and so are their answers. Whoever drops one tells the sender, by a maintenance event. The first rule needs all four to be
dropped, and the second one since the last answer. So where nothing is dropped, no message fails (`so_is_such_a_flood_where_links_might_have_lost_packets`, and the tests after it).
Telling of every drop would be exact, but adds events to every run with a fault. Digests move where packets get that far: [version 23](../version-23.md).

**Checked independently.** An exception broke. A design with too few virtual channels went by the second rule without any drop, so its floods failed in runs that never deadlocked
(`so_is_one_in_a_design_that_might_have_deadlocked`). Too few depended on whether the scenario has faults, so a fault at 10 s changed the first microseconds, which what-ifs rule out
(`what_is_given_up_does_not_depend_on_a_fault_that_is_yet_to_come`). The exception is gone, since no length of silence tells a deadlock from answers that starve. The cost: a sender whose answers alone are stuck
in a deadlock delivers one window in each round of retries, 51 ms by default, and hellos go on meanwhile. The test that had it give up now has it deliver its message and then stop.

**Checked independently**, without the exception. 32 runs on a ring with one channel, of which 22 deadlocked, with loss, hellos and a dead link, all ended and gave the sequential result in parallel.
The cost grows with the message: 1 MB whose answers are stuck, under a window of 12 kB, makes a run last 4.3 s where it lasted 0.26 s, with 17 times the events.
