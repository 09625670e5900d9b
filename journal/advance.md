# Advancing a device through a quantum in one call

## The problem

A whole step on 131,072 GPUs took over an hour. A bare program with the same physics took 69 ns for a ring's packet, where warpsim took 190, and 493 for a burst's, where it took 980.
In the profile of a ring, 41% went to the calendar, to sorting and to [visits](visits.md). A visit still ran each frame, each wake-up of a NIC and each [sweep](ethernet-sweeps.md) of a switch as an
event, with a key and a share in the digest. So each fast path had to give the handler's very events, and a switch needed a second state machine, *steady terms*, only to make its timers foreseeable.

## The design

A device has one way to move on. It takes some frames, and does all that is due up to some time. **Splitting such a call changes nothing.** The handler makes the call for each instant, the engine for
each quantum, and the check mode splits it at random. The work that is due at a time comes before the events of that time.

- **LPs stay as they were:** a switch, a slice or one endpoint. The bare program runs a leaf with its NICs, and running them apart cost it 6 to 10%. Joining them would have changed placement, rollback, `explain`, probes and what-ifs.
- **A wake-up is an event that nobody counts.** A device says when it is next due, and asks for a wake-up whenever that changes. It keeps no record of those, so its state is the same however it was run, and
  a stale one does nothing. The engine drops those that fall within the call. So GVT, rollback, checkpoints and the calendar needed no new idea.
- **Any other event ends a call,** and goes to the handler. An event that a device schedules for itself within the quantum *interrupts* the call.
- **A switch has two orders.** With a shared buffer, PFC, adaptive routing or telemetry, frames and departures go in the order of time. Otherwise they go output by output. Both use one `Output`.
  What follows from the ports, such as the heap of departures, is not saved, so it may differ between the two.
- **A calm output** has one class, a sound link and room for all that comes. Its data then leaves in the order in which it came, and only control packets can delay it. It takes the two kinds apart,
  leaves a packet where it is unless it stays past the quantum, and works out the queue's length only where that may be a record or bring a mark.

### What a wake-up needed

| the trouble | the answer |
| --- | --- |
| The last real event ends the run, and so decides which hellos and probes happen. Which wake-ups exist depends on the splits. | A time that is due may be put off, but is never withdrawn, so the last wake-up is the same in all runs. A pause withdraws a departure, and so asks for a wake-up by itself. |
| A checkpoint's totals must not depend on the splits. | A wake-up moves the time of the end only when the run has ended. |
| A key needs a count, and a count of wake-ups would be state that depends on the splits. | The key has 8 bits of a hash of its cause. Two may be equal, and the engines allow that: the second waits until it is safe, and is dropped. |
| A timer and a probe fell on the last instant, and their order went by LPs' ids, so slices changed a table. | A wake-up comes first in its instant. |
| A wake-up was asked for only if it was later than the clock, which a control packet that was booked ahead had moved past it. | The clock is set to the call's end first, and a device that was not woken in time now fails loudly. The comparison of states at cuts found this. |
| A long window took a step in which nothing was counted for one in which nothing had run, and was kept though a wake-up had run past a crossing. | It goes by work. One seed in 6,000 of the engine's simulation found this, once its model had wake-ups. |

Three other ways were thought through and not built. A due time for each LP, outside the calendar, would have touched every reader of the calendar. Ticks on a fixed grid cost lookahead. A count in the LP's
counters would have moved the credit routers' state across a cache line.

### How it is checked

- `--check-handlers` runs each scenario on a worker with whole calls and with split ones, and compares states and results with the reference's. The random tests do so for their scenarios.
- The engine's simulation has a model with work of its own, twin wake-ups, and calls that are split.
- A plain port in the tests, which is woken after each frame and shares no code with the switch, must send the same frames at the same times, and mark as many.

With the old NIC, the new switch marked the very same 449,888 packets in the slice of bursts as the old one.

## What it gained

These figures include [flat connections](flat-connections.md), which came in the same build. Each slice ran on one worker of a quiet machine, three times in turn with the build before. The last column
is from a busy machine, where both builds shared one core, once. Cache misses cost more there.

| slice | before, ns a packet | after | ratio | ratio to 763513f2, on the busy machine |
| --- | --- | --- | --- | --- |
| rings | 141 | 112 | 0.80 | 0.75 |
| bursts | 696 | 659 | 0.95 | 0.89 |
| experts | 2,162 | 1,254 | 0.58 | 0.45 |
| short | 4,240 | 1,658 | 0.39 | 0.34 |
| inference | 2,042 | 1,615 | 0.79 | its traffic has changed |
| rpc | 1,857 | 1,619 | 0.87 | 0.90 |

| on 32 cores | before, s | after, s | core-seconds, median |
| --- | --- | --- | --- |
| 10 ms of rings on 4,096 GPUs | 5.65, 5.48, 5.30 | 4.62, 4.67, 4.44 | 150 to 127 |
| the first 400 ms of `step-16k` | 4.59, 4.21, 4.08 | **5.07, 4.43, 4.34** | 98 to 93 |

**That is far from the bare program, and the step's beginning is no faster.** Over a third of that run's samples are of workers that wait. No whole step has been timed.
All 134 figures of `scripts/compare-ethernet` are still within their tolerances.

A ring's packet takes about 1,100 instructions: 470 in the NIC, 240 at outputs, 170 to group packets by LP and by output, 90 for the LPs' turns, and 60 for the digest.

| with one part switched off, on one shared core, once | rings | bursts |
| --- | --- | --- |
| going by output, and with it calm outputs | 1.15 | 1.73 |
| calm outputs | 1.06 | 1.07 |
| fetching the ports of a switch's few frames | 1.05 | 1.00 |

**Where a call has few packets, it is slower than events were.** That is so where a packet lasts about as long as the lookahead. With links of 100 and 200 ns, a shift under `uet` took 1.45 times as long
at 25 Gbit/s, 1.25 times at 100 and 1.05 times at 400. Going in the order of time takes 21% off the first, and adds 13% to the second. Doing so for up to three frames and busy outputs (4215d380) gained nothing, in one run of a test build, and was taken out.

| also tried | result |
| --- | --- |
| Advancing alone, with the old NIC and the first calm output | Rings 0.87, bursts 0.89, `rpc` 1.0, on the busy machine. |
| A calm output that merges data and control, and then one that keeps them apart (kept) | 3% off bursts, and 6% more. |
| A loop for a streak of packets that find their link free (37d46042) | No gain. |
| Quanta as long as the least delay, 551 ns where they are 350 | None in the step, and rings took 4% longer. |
| Mail in pages | [Built later.](paged-mail.md) |

## Weights

`router.class_weights` is start-time fair queueing, with each class's tag kept as its lead over the last winner. That needs no virtual clock and four bytes for each queue. Deficit round robin would let
a class of weight 1,000 send that many packets in a row.

