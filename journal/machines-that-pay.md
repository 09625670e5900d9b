# Making machines pay: dealing, measured rounds and cheaper checkpoints

**The problem.** 800 cores ran the main job no faster than 32 did, and three realistic workloads gained next to nothing from a cluster.
All figures are from eight-core VMs unless they say otherwise, in turn with `8592cfd` on the same VMs. Sets of VMs differ by a factor of two, and one
set drifts by half within minutes, so most single figures show only large differences. Every timed run gave the digest of all other runs of its build.

## The outcome on 100 VMs

[The figures](timings-of-version-29.md#eight-core-vms) are those of `3f578bc`. Against `8592cfd` the main job gained 1.29 times with 800 workers and 1.14 by default, `corvane-wide` 2.24, and the large
workloads 1.32, 1.35 and 1.65. Of the aims for speed, only the last is met. The recovery and the launcher were mended after this trial, and those mends have not run on VMs.

| where the time went | to 205 µs, s | its median round, ms | the rest, s | rounds from 250 µs | workers idle |
| --- | --- | --- | --- | --- | --- |
| the main job, 800 workers, first run | 7.6 | 17.1 | 3.3 | 95 | 93% |
| … `8592cfd` | 11.4 | 24.7 | 4.4 | 254 | 95% |
| the main job by default, first run | 4.6 | 10.1 | 1.8 | 122 | 72% |
| … `8592cfd` | 5.1 | 11.1 | 2.6 | 333 | 75% |
| `corvane-wide` on 100 | 22.9 | 49.4 | 7.7 | 194 | 76% |
| `corvane-wide` on 25 | 36.6 | 86.1 | 3.3 | 428 | 50% |

**The exchanges bound it.** The main job needs 410 dense rounds, and with 800 workers they spend about 1 ms of each on events. By default those rounds alone take 4.6 s, of the 5.6 that the aim allows for the whole run.
`corvane-wide`'s dense rounds on 100 VMs take longer than the 19 s that its aim allows, and its tail is over twice as long there as on 25. The large workloads have 1,800 to 5,300 rounds, mostly of 5 to 18 ms, and their workers are idle for 85 to 93% of the time.
We did not run a bare exchange beside these, so we can't say how much of a round is ours.

- **The count of hosts held.** The three default runs chose 25, 23 and 24. The one of 10.1 s moved for uneven load after 6.6 s, and `8592cfd` had been as slow just before it.
- **Each large workload needed a move**, after 8 to 21 s. It took the busiest host's time on safe events from 1.66, 2.16 and 6.2 times the mean to 1.47, 1.29 and 1.70.
- **Evictions for starving remain.** One VM was evicted in five runs in a row, another in one run of the main job, and a third in `aurora-day`. The VM with 24 busy loops was kept, and cost little. `8592cfd` evicted hosts six times in its ten runs.
- **The results agree.** Each build gave one `result.json` for the main job, and the new one's has the SHA-256 of its sequential run's. It gave the same for `corvane-wide` on 25 and on 100 VMs,
  and each large workload had the digest of a run on one machine. The builds' digests differ from each other, as they do for any scenario with `[hello]`.
  They commit equally many events of `aurora-day` and `llama-24k`, but the new one commits 48 more of `fugaku-faults`' 2.3 billion, which we have not traced. To 55 µs, before its faults, the counts are equal.

## An earlier trial on 100 VMs

With the new window, and before blocks followed the load. Seconds from launch to published result.

| | then | `8592cfd` | medians' ratio | aim |
| --- | --- | --- | --- | --- |
| the main job, 800 workers | 9.8, 10.8, 11.2 | 14.9, 13.3, 16.3 | 1.39 | 1.3: met |
| … its rounds from 250 µs on | 71, 96 | 180 | | 100: met |
| the main job, default flags | 10.4, 8.4, **36.4** | 11.2, 9.0, 15.4 | 1.07 | 1.5: missed |
| `corvane-wide` | 45.1 | 91.5 | 2.0 | 4: missed |
| `corvane-wide` on 25 of them | 58.8 | | | twice the time on 100: missed |
| one VM frozen after 3 s; 24 busy loops on one | 14.9; 15.0 | | | the run before them, with no fault, took 15.3 |
| `--optimism unbounded`, 800 workers | 20.8 | | | ten times the default: met |

The frozen VM stopped the rounds for 0.95 s, and eight were run again. The unbounded run undid 320 million events, and had 414 suspensions and a largest worker of 95 MiB.
On 25 VMs a frozen one, and an eviction later, made 14.1 s of 6.9 to 9.5, since fewer checkpoints leave more to do again.
The run of 36.4 s is explained [below](#how-many-hosts). On 25 other VMs, `aurora-day` to 200 µs took 19.3 s against 28.2, and `fugaku-faults` to 70 µs 14.0 against 18.3.

**What bounds it.** A dense round of the main job takes 15 to 17 ms among 100 hosts and 13 ms among 22. A worker spends under 2 ms of the former on events and messages,
and a nearly empty round takes 10 ms. There are 410 dense rounds. With default flags the tail has a fifth of the rounds that it had, but each takes three times as long.
`corvane-wide` lost three hosts to starvation in its one run, its leader among them, and sent 141 GB.

## Dealing

The busiest of 25 hosts had up to 18% of a workload's events, because busy LPs are neighbours. A host now gets about eight ranges.
A layout does not say who talks to whom, so the rule goes by the delays between its parts (its *seams*). Groups that are far from each other are dealt out to the hosts in turn from the start, and a torus keeps single ranges until
measurements show that dealing would save a quarter more than new ranges would. On `fugaku-faults` the hosts' time on events went from 0 to 16.9 s to 5.0 to 7.2.

Every checkpoint file says which file has each LP, so a host that takes over reads any one and then only those that it needs. The alternative, a table in the commit, would have gone into every heartbeat.

**Wrong guesses.** "No balance is worth shorter lookahead" left one of 8 hosts with 84 s of `llama-24k`'s events, where the median had 6.5, since one pod is hot.
A group may now be cut, with the added exchanges priced at what they were measured to cost, and that gave 27 s against 15. And a move was priced at half of its measured cost. The main job
then moved after 5 to 6 s to spare a slow VM, which cost 0.7 s and gained little. At the full price it still moved in two runs of five, a second before its end.
So the time that a move would have saved so far is now forgotten when the traffic thins out. That rule has only been simulated.

## How many hosts

The count came from constants for one kind of VM. Now the kernel's round trip scales the forecast, and each measurement of a round scales it again.
`thin-tail` starts on one of four VMs by itself, and takes 10.8 s against 10.4 on a lone one. As `--hosts 4` it moves to one host after 1.3 s, and takes 12.2 s against 8.2. It took 97.

The first rule took the *median* round trip. On a leader that 99 hosts call at once that was 2 to 12 ms, where four of its followers saw 1.4 to 5. At 8.5 ms the main job was given **one host**, and stayed there.
The rule now takes the quickest, because too many hosts are noticed and too few may not be. On 25 VMs it gave 1.1 to 1.4 ms in six starts, and on 100 it gave 1.1 to 2.1 in four.

## Checkpoints

- **The stalls after each were the network's queues, and not the disk.** They were the same with checkpoints in memory, and syncing 60 MB did not delay a ping. Left alone, TCP keeps megabytes of a copy
  in front of the frames. With a send buffer of 128 KiB, a leader resent 84 segments in place of 316, and the longest rounds beside a checkpoint took about 50 ms in place of 80. With 32 KiB copies took twice as long, for no gain.
- **Pending events go through the codec**, sorted by link: 119 MB in place of 188 for the main job, and a pause that is a fifth longer. On the old format LZ4 saved 12%, and zstd would have saved 26%.
- **The interval** follows from how far the run falls behind its pace. That alone was too noisy, and gave 13 checkpoints in 10 s, so a quarter of a checkpoint's time is the least that it counts. The main job now takes 6 to 9 on 100 VMs, where it took 23 to 27.
- **Eviction** compares copies at equal sizes. No host has been evicted for its copies since. Hosts were still evicted for starving, three of 25 in one run of `aurora-day`; we did not confirm from outside that they were starved.

## Frames

- A link is named by its two ends alone. `mixed-sizes` fell from 3,570 MiB to 150, and the main job's frames grew by 5%.
- **Plain tables** where the round trip is under 100 µs: 2.5 times the bytes, and the workers' messaging fell from 9.6 to 4.9 s with `--hosts 4`.
- **Channels.** With three peers, only three workers could encode or decode. On a busy 32-core machine, several channels to a peer took `--hosts 2` from 11.8 and 8.5 s to 9.5 and 6.0, and `--hosts 4` from 6.3 and 7.3 to 5.8 and 5.2.
  They gained nothing between two or three VMs. The first version shared a range between channels, and the seeded simulation failed at once: an event overtook the anti-message for its key, which was for another LP of the same block.
- **Slices lost** ("Run a lookahead in slices where frames are large, so that sending overlaps computing"). On 8 VMs, 100 µs took 6.2 and 5.5 s in one slice, 5.7 and 6.2 in two, and 6.2 and 6.3 in four, with a quarter more time on events.

## The start and the ending

The TLS library spent about 50 ms of every host's start on entropy from the processor's timing, and is now seeded by the kernel. The last rows of tables no longer go to three disks first, and each host adds up its ledgers.
On 8 VMs the ending fell from 0.5 s to 0.3. On 100 the first round comes after 0.2 s and the ending takes 0.2 to 0.4 s, which can't be told from before.
