# E2: timers that guarded nothing kept a run going

**How it showed.** With `retransmit_after = "3600s"` and hello packets, 800 small messages took hours. On Ethernet's defaults a run
went on for up to 515 ms after its last packet.

**Cause.** A timer is a real event, can't be cancelled, and was set for the whole timeout.

**Fix.** A timer goes off within 100 µs, or a quarter of the wait so far, and is set again only if something still waits
(`endpoint/timer.rs`). Timeouts are as exact as before. A receiver's line of unasked grants, which could outlast its flows by as long
as they had lasted, is dropped 500 µs after the last has closed.

**Test.** The first two of `crates/network/tests/network/endings.rs`, and `a_receiver_stops_granting_soon_after_its_flows_have_ended`.

**Cost.** More timer events where a timeout is above 100 µs, as after any retry. In the kept results `end_time_ps`, the counts of events
and the digest move: `corvane-1k` ends at 312 µs for 368, with 14% fewer maintenance events and the same packets and latencies.
Dropping the line at once was tried, and failed the test of the line that uet-htsim has.

**Checked independently.** Timeouts from 1 µs to 2 s under every transport, with faults, `--until`, what-ifs and `explain`. Nothing broke.
