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

## Weights

`router.class_weights` is start-time fair queueing, with each class's tag kept as its lead over the last winner. That needs no virtual clock and four bytes for each queue. Deficit round robin would let
a class of weight 1,000 send that many packets in a row.

