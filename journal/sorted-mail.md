# Sorted mail

For packets and credits, [mail in pages](paged-mail.md) has replaced this design. Other events are still sorted.

**The problem.** A worker had a mailbox for each block. On 32 workers a turn sends a few events each to hundreds of blocks, so
every send missed the cache: posting a packet took about 39 ns, and a credit 30. Mail was 13 to 18% of the processor's time in the
main job, `hyperx-hot-spots`, `torus-short-links`, `hot-groups`, `hot-spines` and `fugaku-faults`.

**The decision.** A worker writes all its mail for blocks to one mailbox. It sorts that by counting, when it runs out of tasks or
the mailbox is full. A block reads one run from each sender. Links keep their own mailboxes.

**The result is a small gain.** On four workers, posting and sorting together took about 850 samples of a profile, against 1,011.
It was not timed alone on 32 cores, where the sort takes 7 of the main job's 195 core-seconds, and reading mail still takes 25.
[The outcome of all these changes](hops-that-queue.md#the-outcome) is given together.

| trial | outcome |
| --- | --- |
| A mailbox is full at 8, 32 or 128 events for each task | 76.2, 68.1 and 67.6 ns an event. Small sorts stay in the cache, but their runs are too short to read well. It is 96. |
| *Failed:* full at a fixed 48,000 events | A flood was held twice, and the test of memory while running ahead failed. |
| *Failed:* a mailbox for each of the two rounds whose mail is alive | The main job took more memory than in 0.1.0. The two now share one. |

**Not built:** senders that file straight into pages for the receiver's calendar to adopt. A sender has about a hundred events for a
block in a round, which fall into many buckets, so nearly every page would be nearly empty.
