# Letting the processor overlap events

**The problem.** The main job was 1.3 times as fast as in 0.1.0, and the aim was 2. [Earlier work](narrow-events.md) took its time to follow its instructions.
But this processor can run 16 a nanosecond, and the job ran 6. A profile by instruction showed why: each event is one long chain of dependent reads, too long for two to overlap.

**The aim is still missed.** In turn on a crowded machine, the main job took 157, 155 and 130 s of processor time, and 0.1.0 took 207, 198 and 187: 1.3 to 1.4 times as much.
One run from before these changes took 161. Those figures include spinning, and wall times meant nothing there. The workers took 1,744 to 1,933 MB, against 1,772 to 2,002 in 0.1.0 and 1,578 before.
With `--optimism none` they took 1,588. That build also has other work of the same days, such as long windows.
Sharing one core, `corvane-19k` took 7.5 s, against 8.8 before and 11.7 in 0.1.0. The main job's summary has the same figures.

## Where the time went

The whole job on 32 workers, in seconds of processor time, by `perf`. The machine was crowded, so waiting is left out. *After* has the first three changes below.

| | before | after |
| --- | --- | --- |
| hops | 35.6 | 25.5 |
| the loop that calls endpoints, with its prefetching | 21.2 | 12.9 |
| endpoints' handlers and traffic | 20.5 | 20.1 |
| mail | 14.2 | 13.8 |
| the calendar's pages, and warming a block up | 16.3 | 14.4 |
| counting credits | 7.7 | 7.2 |
| sorting | 6.5 | 5.7 |
| packets and credits that go to a router's handler | 6.0 | 6.1 |
| the kernel, clearing fresh pages | 5.8 | 4.5 |
| the digest of narrow events | 3.7 | 3.3 |

Workers start 0.06 s after the launch. In a second of the steady part, 6% of their time went on waiting. The last 200 µs of the run have little but greetings, and take 0.15 s.
From the last event to the published result took 0.38 s, with most cores idle. The one checkpoint paused the workers for 0.11 s, and a run of under 5 s has none.

## What each change gained

Two to four builds shared one core, each stepping 32 workers in turn, over a few microseconds of the main job between the 9th and the 16th. Two cores differed by a quarter, so nothing else could be trusted.
Figures are nanoseconds for each event of the run, of about 55, in the functions that changed. Each is one run.

| change | before | after |
| --- | --- | --- |
| Packets, alarms and other envelopes each have their own call of the handler, and fetch ahead for their own kind | 9.9 | 9.5 |
| A packet is widened field by field, and an endpoint prefetches with no branch | 8.0 | 5.5 |
| Packets are routed 24 at a time, and their ports prefetched, before they hop | 12.6 | 9.9 |
| A hop that sets a record for its queue stays a hop. Early in a run that is commoner than later. | 5.6 | 3.9 |
| In cold LPs, credits prefetch for later credits, in place of a pass that read their ports | 3.0 | 2.8 |
| … on `torus-short-links`, of 156 | 19.1 | 9.8 |
| A busy turn prefetches the ends of the next 64 buckets. This is the setting of a traffic timer alone. | 0.6 | 0.3 |
| An acknowledgement has its packet's sequence number, which finds its attempt in a long list. On `aurora-day` cut to 33 groups, in all: | 480 | 463 |

The routed hop is still about 200 instructions, and routing 60 more. So it has more instructions than before, and takes less time.
The sequence number changes digests, and no figure.

Two changes were not timed by themselves. An LP's one alarm within a quantum takes no envelope and no heap, which is for Ethernet: the main job has hardly any such alarms.
And workers pack their last rows themselves, where the host took 0.18 s to read and pack them all.

## What failed, and wrong guesses

All but the first are in the history.

| trial | outcome |
| --- | --- |
| The guess that reads wait for the addresses of earlier writes | A small program ran as fast with late addresses as with early ones. |
| Borrowing a widened packet from its `Option` | The stall stayed. The compiler copied the packet through the stack in overlapping pieces until it was built field by field. |
| Hops write their sends to one list, and a second pass files them | Hops fell from 14.6 to 12.2, and the pass took 4.2. |
| Prefetching a page's mailboxes before writing to them | 2.63 against 2.60. The stall moved to the prefetch. |
| Each hop prefetches four lines of the block's endpoints | 57.8 in all, either way |
| No warming of ports and pages, now that hops prefetch | 58.1 against 57.8 |
| Finding every attempt by its sequence number, in short lists too | 1.0 slower, since the address to prefetch takes longer to work out |
| A list of attempts keeps room for 32, since allocating takes 2% of the job | Not timed by itself. It costs up to 75 MB, and the job then took more memory than in 0.1.0. |
| Prefetching queues, counters and candidate ports in congested routers | On `aurora-day` the handlers gained 43 of 424 and the prefetching cost as much. The main job lost 1.4. |

## What is left

No part is now above a fifth. Twice the speed would take about 90 s in all, so a third would have to come off every row of the first table.
A turn moves about 850 KB through the cache, by calculation, and streaming a line of ports took 7 ns. That alone is about 17 s, which only smaller endpoints and ports would cut.

Wake-ups and manifests were not removed. We estimate them at 4% and 3%. A NIC can't book a message's packets together without holding up the acknowledgements that go between them, which would change latencies,
and a header has no room for a manifest. Nothing was done for adaptive choices. `fugaku-faults` showed its cost in the calendar only in its first microseconds, and that was left too.
