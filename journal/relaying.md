# Direct links, or relaying over a grid

**The problem.** With direct links a round is one hop, and each host sends a message to every other. In a square it is two hops and about
2√H messages, but most bytes are sent twice. The first version relayed above 16 hosts, on an estimate.

Both are the same code: a `Grid` of one dimension has direct links. So the loser never left the tree, and `Grid::with_dimensions` repeats the trial.

The main job on eight-core VMs, in turn, wall time in seconds. All runs gave the sequential result.

| hosts | direct | square | cube | GB sent: direct, square |
| --- | --- | --- | --- | --- |
| 16 | **13.9, 16.5, 15.7** | 17.2, 17.5, 16.6 | | 6.4, 10.3 |
| 32 | **13.0, 15.5** | 15.1, 16.6 | | 6.6, 11.0 |
| 64 | **21.4, 20.2, 17.5** | 21.4, 28.9, 42.5 | | 7.4, 12.1 |
| 100 | 18.3 | **16.1, 18.8, 15.3** | | 9.4, 12.3 |
| 100, on a quieter set of VMs, with earlier code | 13.3 | **10.6, 9.8** | | 8.4, 12.1 |
| 100, on those VMs, with still earlier settings | | **12.5** | 16.2 | 12.7 in the square, 16.9 in the cube |

The first four rows are from VMs with busy neighbours, and the runs at 64 were the noisiest. Bytes are the least of each set of runs.

**The choice:** direct links up to 64 hosts, and a square up to 256. In the tail, where frames are nearly empty, the median round on the quieter VMs took
6.4 to 8.5 ms in a square, 10.6 ms in a cube and 11.5 ms direct. So a hop costs about as much as thirty messages, because it waits for the slowest host anew.

Above 256 hosts the grid is a cube, which has 25 peers where a square of 800 has 55. **That is an estimate.** A cube of 270 hosts on one machine gave the right
digest. On 400 one-core VMs the cube ran the main job in 40.3 and 33.1 s, with 690 rounds and 19 GB sent. A square was not timed there.

**The wrong guess** was that a cube would shorten the tail's rounds at 100 hosts, with 11 messages for 18.

Since frames [became half as long](more-machines.md), direct links end at 48 hosts. That is an estimate from the thirty messages above, and was not timed.
[Later trials](stolen-time.md#what-else-was-tried) put the limit back to 64, and gave direct links to any run whose frames are large.
