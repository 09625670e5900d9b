# The life of an event, in full

This entry records no decision. It names every mechanism of the engine in release 0.3.0, in the order in which an event meets them, with the words that the code and the other entries use.
Read [the architecture](../docs/architecture.md) first, which has the outline.

## Processes

A host builds the model once, in a *template* process that then forks the workers. So they share the model, and see one heap at one address,
in which any of them can run any LP, since the compiler admits only plain owned data into its state. A worker that dies may leave that heap in any state, so every epoch has a new one.
Each block's small allocations are kept together in a *zone* of the heap, which [spares the TLB](locality.md).
The engine has one *seat* for each core. If there are more worker processes than that, they take turns in the seats.

## The life of an event

1. A model lists its LPs in *segments*, with the least delay across each *seam* between them. The partition cuts at long
   seams: into hosts, then workers, then *blocks* that fit in a processor's cache. Groups that are equally far from each other, as in a dragonfly,
   are dealt out to the hosts in turn. Each block has a calendar queue.
2. A host works in *rounds*, in each of which every block has one turn. A worker runs its own blocks and then *steals* those
   of workers that are late, so neither a hot spot nor a slow core keeps the rest waiting. A round is left to one worker if rounds of its size have been timed as quicker so.
   While rounds stay thin, the blocks are also *merged* as they would be for one worker, if that proves quicker.
   Between rounds, a *balancer* splits hot blocks, merges cold ones, and deals all to the workers, the most expensive first. A cut that has had to be made again is kept for longer. It cuts inside a group only while
   that is worth the shorter rounds. Workers that have next to nothing to do sleep, and a *crew* of the others runs their blocks.
3. An event for another block goes into its worker's *mail*, which is read in the next round: packets and credits into pages for that block, and any other into a *mailbox* that is sorted by block. One for another host is read by the *link* to
   that host, which has a turn like a block, and puts its mail into *frames*. Packets and credits go in *parcels*, in their narrow forms, and a worker that has enough for one link
   sends them itself, while other blocks still run. Workers encrypt, write and read the sockets themselves. The host's own process only opens
   them and watches over them, and keeps them from epoch to epoch. Over 64 hosts, links relay over a grid, unless frames are large, and pass parcels on unread. Where hosts are few, a peer has several links, or *channels*. Only on a slow network are events sorted to compress them.
4. The worker that finishes a round computes GVT, the time below which nothing can change. With several hosts, GVT comes from slower rounds, whose
   reports travel in the frames. A host that has reported keeps its next round open, while each link's worker *listens* for its peer's report.
   An event below GVT plus the lookahead is *safe*: it is run and committed at once, with no state saved. Where the lookahead is
   so long that a round would take seconds, it covers a shorter *stride*, since checkpoints are cut between rounds.
   Safe events run a *quantum* at a time: one bucket of the calendar, no longer than the least delay of any event but those from a switch to its endpoints. So all
   switches run first, and then each endpoint in turn. Busy rounds end where a bucket does. Packets and credits are held in *narrow* forms of 40 and 12 bytes, with no key, and most packets
   at a switch take the model's *hop* in place of its handler. In a dragonfly their ways are found by vectors, and elsewhere an adaptive packet's likeliest port is found some events early. Each endpoint's first event, its *leader*, runs unsorted with others of its kind. A quantum's credits are not sorted at all, but counted first. A handler that reads
   a port gets what was owed at its own time, and one that begins to wait has the later credits put back in their turn.
   An Ethernet fabric is *advanced* in place of hops: each device takes all its frames of the quantum in one call, and does its own work in between, with no event for a port or a timer.
   Splitting such a call changes nothing. A device is *woken* only if nothing else comes before its next work, and wake-ups are no part of the counts or the digest.
   A switch whose outputs are independent takes its frames output by output, and any other in the order of time. Most outputs are *calm*, and write what they send to one *outbox*.
   A leaf whose NICs send each other long messages runs with them as a [*group*](leaf-groups.md), which keeps their frames out of the calendar and works out their times by vectors.
   It is never saved: before a checkpoint, a long window or a recut it gives all back to the LPs and the calendar. A block that has one does not speculate.
   If a hop or such a call fails, the run goes back to its last checkpoint and passes that place by the handler alone, which gives the verdict. The sequential reference takes none of these fast paths. Where events are crowded, it only [runs them LP by LP](reference.md), for one least delay at a time.
5. A block with too little safe work runs ahead, within a window that widens while workers lose more by waiting than by rollbacks, and that is shut
   if timed trials find it no faster. A host finishes its window, and repairs its rollbacks, before it reports. A block logs a *history*: now and then an LP's
   state, and each event since. A straggler or an anti-message rolls that one LP back. What it sent is cancelled
   only if it is not sent again. A packet or credit that was sent on a wrong guess can have the key of a real one, so an anti-message also has its event's hash.
6. While nothing crosses between the blocks of a lone host, or between hosts, or only with a long delay, a round is a *long window* of up to thousands of lookaheads. Each block that it
   touches is saved whole, and runs as if its events were safe, into a ledger of its own. If nobody ran past the earliest event that crossed or failed, the window is kept. Otherwise all
   reload, its mail is dropped, and the next round runs up to that event. Windows stop when they have cost more than the rounds that they saved.
   In an Ethernet tree whose ports are independent, the ports that lead down to a switch are LPs of their own, called *slices*, in that switch's segment. So sprayed traffic need not cross.
7. A handler that fails, or panics, *suspends* its LP. A rollback wakes it. If nothing before it is left to run, the bug is real.
8. Committed events add to the *ledger* of whichever worker ran them: counts, a digest that is a sum of hashes, statistics and table rows.
   Ledgers merge in any order, which is why the result depends neither on the partition nor on who stole what.

## The life of a run

Every few seconds (`--checkpoint-every`) all workers stop at one virtual time for two rounds and save their blocks. The hosts copy that checkpoint to
three disks behind the run, and announce it once [the run's authority has taken it](../docs/recovery.md). Any failure ends the *epoch*: the survivors share out the LPs of any host that is lost, load the
last checkpoint, and go on. A checkpoint depends only on the scenario and its time, so any whole one is right, whoever made it.
The same step [moves work](../docs/cluster.md#moving-work) off a slow host, and evens out the load between hosts. For that, blocks now and then *survey* their events,
and the leader partitions by the phases and the traffic that those show.
