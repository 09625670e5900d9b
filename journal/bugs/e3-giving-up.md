# E3: a failed message was still tried, packet by packet

**How it showed.** One dead router under an allreduce: the last packet arrived at 19 ms, and the run lasted 98 s. It now lasts 0.3 s.

**Cause.** A sender gave up single packets, so each window of a message, and of all behind it, took another 51 ms.

**Fix.** A message is given up with its first packet. Once what was given up with no answer in between would fill the window 32 times,
the whole backlog for that destination fails. The destination is told of a message that it has open, so that it can forget it.

**Test.** The last four of `crates/network/tests/network/endings.rs`.

**Cost.** An outage of over 0.2 s (by default) now fails messages that waited it out before. Runs that give nothing up, such as the kept
ones, do not move. Giving a message up with its first packet at any `max_retries` was tried. With no retries and a short timeout, a
network that dropped nothing then lost messages. So with fewer than 8 retries only the second rule applies.

**Checked independently.** Varied transports, faults and retries, in both engines. One thing broke: on the defaults, a flood of 499 senders at 1 Gb/s, which
drops nothing, lost every message, since its queues outlast the retries. So a sender that has had an answer later than its timeout also
goes by the second rule alone (`a_flood_that_loses_nothing_is_delivered_although_its_queues_outlast_all_retries`). That does not help
a sender whose very first answer takes longer than all the retries, as among 59 at 10 Mb/s. It can't tell that from a dead destination, and its message fails.

Since then, the first rule also needs a link that is lossy or has been down (`so_is_a_flood_whose_first_answers_come_after_all_retries`). With one, such a flood still
fails messages that `d49f008` delivered. The fix is kept, since a dead router is far more common than a queue of 51 ms.

**Checked independently.** The last fix held with dead and repaired routers, total loss, a split graph, a deadlock and what-ifs.
