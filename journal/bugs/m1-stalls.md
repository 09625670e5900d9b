# Flows waited while their whole path was idle

**Found by** independent tests of the Ethernet transports. The tests are in `crates/network/tests/network/stalls.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| Under `nscc`, messages that end in a short packet did not fill their link. | That packet's round trip became the base, which shrank the largest window. A trimmed packet's did too. | A control is told what a full packet would have taken. |
| Under `rccc`, a collective waited for timeouts though nothing was lost. | A connection lost its first credit between getting a message and getting its turn, and then asked for nothing. | It asks whenever it can't begin a message. |
| Under `swift`, a flood's last flows crawled. | An acknowledgement with no round trip cut the window by the last one again. | It changes nothing. |
| A detour, or a ring of circuits, had a fraction of its rate. | Windows and targets went by a shortest path that was dead or dark. | A connection that has no live shortest path goes by its detour, and looks again when a link dies or returns. |
| REPS gave a connection up though most paths lived. | It was frozen on entropies that all took the dead one. | It forgets them at a packet's second timeout. |
| A link at a tenth of its rate trimmed nearly everything. | Its queue had shrunk to the packet on the wire. | It keeps two packets. |

**A first attempt** kept the time of the next outage in each connection, and numbered profiles by whether there were any. A review saw that a what-if would inherit both from its parent.
It did: 4.8 s, against 496 µs from zero. A connection now keeps only when it last looked. Test: `a_connection_that_was_under_way_follows_the_detour_of_a_what_if`.

A later test of the models found three more faults where a path changes under a flow: `nscc` kept the old base, `swift` slept for 517 ms after a long detour, and a detour's timeout outlasted it. The last two were new.
A connection now also looks at its path when its timer goes off, takes the new timeout whether longer or shorter, and starts its window afresh. A receiver goes by the path without detours, as before.

All 134 figures of `scripts/compare-ethernet` are still within tolerance. `scripts/compare-transports` was not run again.

**Cost.** A connection has 16 bytes more. Where links die, a new one follows four more paths.

**Left open then.** The [first](controls-overfilled-credit-buffers.md) and the [last](spraying-into-a-dead-plane.md) have since been fixed.

- Among credit routers with small buffers, `nscc` and `rccc` do not spare a flood's victim. A lower `target_delay` mends the first: with 64 KiB, the victim takes 203 µs at 2 µs. One scenario seemed too little to change a default by.
- `dcqcn` leaves a flood's link idle for long among credit routers. The marking thresholds were suspected, but the same flood takes 3,444 µs on Ethernet, where the wire needs 2,386. Thresholds that filled the link
  slowed the victim from 172 µs to 1,243. In conweave-ns3 a flood also takes 7,511 µs with DCQCN and 5,578 without. So much of it may be DCQCN's own.
- A connection that sprays keeps sending into a dead plane.
