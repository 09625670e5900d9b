# Lone flows left their links idle under `valiant`, and with small packets

**Found by** an independent test of the transports. 0.2.0 has both.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Under `valiant`, `swift` took 10,800 µs for 16 MiB. | R was the longest of the shortest paths, and a way by a waypoint is two of those. Idle round trips were above the target. | R has that path's links between routers twice. It takes 346 µs. | `a_lone_flow_fills_its_link_though_all_its_packets_take_waypoints` |
| With an `mtu` of 1,500 B, `uet` took 508 µs where the wire needs 350. | The default window had five packets to spare, which is less than the 16 KiB that an acknowledgement or a grant covers. | It spares 16 KiB and a packet. It takes 350 µs. | `a_lone_flow_of_small_packets_fills_a_short_path` |

**Tried.** The longer R was first used under `ugal` too, and for timeouts. Of 400 random scenarios, four with losses then took 1.3 to 2 times as long with each of three seeds. Under `ugal` only congestion brings waypoints, so a cut for their delay ends them.

**Cost.** Figures move under `valiant`, and on short paths if `mtu` is below 4 KiB.
