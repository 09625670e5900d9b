# Following a path slowed short transfers, retransmissions and the simulator

Its first window has been [replaced](../fabric-defaults.md).

**Found by** independent tests of [the fix that made connections follow their paths](windows-missed-detours.md), which caused all three.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Under `ugal`, five allreduces of 128 KiB took 323 µs under `nscc` and 313 with no control. In 0.2.0 they took 277 and 235. | Packets on a waypoint filled a first window that was sized for the short path. And a connection that was kept only for its way had its control started when it went idle, so `nscc` shrank its window at the first answer. | Such a connection's window covers the standard round trip S at least, until an answer tells of a waypoint, and its control starts when it gets busy. They take 235 and 236 µs. | `short_transfers_that_take_waypoints_under_nscc_are_nearly_as_quick_as_their_direct_link`, `a_first_transfer_that_takes_waypoints_does_not_wait_for_its_window` |
| An incast over a link that dies took 295 µs, and had taken 146. | The detour's timeout held for packets that the dying link had lost. | Those that left before the links changed keep their timeout, or 1.25 round trips of the detour if that is longer. It takes 147 µs. | `packets_that_were_lost_before_a_detour_do_not_wait_for_its_timeout` |
| A flapping link took ten times the processor time. | After each repair, each connection walked 8,192 paths in search of its detour. | It remembers the path that had it, and tries only that and 16 more. No search begins while all links are alive. The run is now cheaper than with a link that stays dead. | `connections_look_no_further_for_the_detours_of_a_flapping_link_than_of_a_dead_one` |

**Tried for the first.** Starting the control later gave 307 µs by itself. Keeping `nscc` from shrinking its window by direct packets gave 313. Making R itself at least S gave 239, but would also raise the delay that `swift` aims for.
Keeping the larger window after the first waypoint made long transfers among credit routers take up to 939 µs for 523.

**Cost.** Figures move under `ugal` and `progressive`, and where links die. A connection has 24 bytes more at most. Under `rccc` the same job takes about 300 µs, with or without the fix, and took 267 in 0.2.0.
A packet that is under way when a much longer detour begins, and then queues on it, can time out needlessly.
