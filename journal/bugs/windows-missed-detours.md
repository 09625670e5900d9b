# Windows and targets went by another path than the packets took

**Found by** independent tests of the transports, after [the first fixes](m1-stalls.md). The tests are in `changing_paths.rs`, and the last is in `stalls.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| After circuits changed, `nscc` took 4,468 µs for 1,420. | Answers from the old, short path shrank the fresh window for good. | A round trip that began before the change does not count. |
| A connection that was idle while its link died took 2,273 µs for 688. | Its kept state was of the short path. | That state has its profile, and starts afresh under another. |
| With one dead link in a tree, `swift` took 23,841 µs for 347. | Its round trip was the best live path's, in the first plane. | An answer says whether its packet took a detour. The connection then looks for one, both ways, in that plane. |
| Under `ugal`, an unused long link changed a flood between two neighbours. | Every such connection went by the network's longest path. | It does so only once an answer has told of a waypoint. |

**What stays.** A timeout must allow for a waypoint before any answer can tell of it, so under `ugal` the wait after a drop still follows the longest path.
The detour that is found is one of the pair's, and may not be the one that the packet took.

**Cost.** The first detour or waypoint starts a window afresh, so figures move for `uet` and `roce` with dead links, and under `ugal` and `progressive`. All 134 figures of `scripts/compare-ethernet` are within tolerance.

**Checked independently.** The first fix made jobs that do take waypoints 30% slower: an idle connection forgot them, and a receiver's grants never followed them. Both now do.
See `a_job_whose_packets_take_waypoints_gets_the_windows_of_that_way`. Under `rccc` that job takes 2,874 µs, and took 2,848. Under `nscc` with 128 KiB it still takes 312 for 236.
Its first window is now that of its own path, and later iterations were slower too.

Another independent test found two more costs. A flapping link takes 3 to 10 times the processor time, since each connection searches for its detour again after each repair. And packets that were lost before a detour wait for its longer timeout, which can double an incast's time.
[All three have since been fixed](following-a-path-had-costs.md).
