# Long windows

All times are of single runs on eight cores of a busy 32-core machine, and repeats differ by a tenth or more. Trust the counts.

## The problem

`step-256` took 72 s by default and 58 s with `--optimism none`, of which the workers spent a third on events. Its rounds, by default:

| events in a round | rounds | simulated time | wall time | a round |
| --- | --- | --- | --- | --- |
| under 128: only scale-up messages | 0.10 M | 5.6 s | 3 s | 31 µs |
| 128 to 1,023: rings and pipeline sends | 3.52 M | 2.7 s | 49 s | 14 µs |
| more: the same, on speculation | 0.07 M | 1.0 s | 20 s | 290 µs |

A leaf has about 30 events in a lookahead, which take 3 to 5 µs, and a shared round costs 8 µs on top. A solo round with five events takes 1.7 µs.
In a sample of 25,269 busy rounds, only 1,389 had any mail between blocks, and two thirds of those directly followed another. The scale-up messages among that mail were sent 75 µs ahead.

`step-16k` is different. To 400 ms, 85% of its time goes on 5,900 rounds of 100,000 events, which are sprayed over all the spines of a pod. No cut between blocks is quiet there.

## The design

A window is one round of GVT with a horizon far past the lookahead. The GVT at its end is the earliest event that crossed, failed or was left waiting. So one comparison gives the verdict: it is kept if nobody ran past that GVT.
Otherwise everybody reloads, and the next round runs up to that GVT as safe events. The end of the run, failures and the memory limit need no rules of their own, since each just makes a block stop early.

- **On a lone host the bet is between blocks,** and a shared word tells all to stop at the earliest crossing so far. **In a cluster it is between hosts,** and each runs its plain rounds inside the window.
- **Events go out at once,** and the receiver's reload wipes them. So a link holds the frames that follow a report until its own host has the verdict.
  To hold events at the sender instead would need a second exchange for each window, to deliver them.
- **The tentative ledger belongs to the block,** since every block has a turn in the round after the verdict, and not every worker does.
- **The length** is the least notice of what has lately crossed, where that is long. Otherwise it grows by the share that overhead had in the last window, and halves when one is undone.
- **Whether to try** goes by an account of counts: rounds saved, less snapshots and replays.

## What each change gave

| | before | after |
| --- | --- | --- |
| Long windows, on `step-256` | 72 s, 3.68 M rounds | 47 s, 0.22 M rounds, 0.6% undone |
| … on twelve separate allreduces, four hosts 1 ms apart | 9,440 exchanges for a third of it, with no optimism | 74 for all |
| … on `incast-roce` with one worker | 1.61 s with no optimism | 1.13 s |
| No merging of blocks while rounds skip, and speculation must win by both GVT's speed and the rate of events: `step-256` to 6.5 s | 21.0 s under `perf`, 377 recuts | 15.7 s, 122 recuts |
| A move of GVT counts only as far as the round could run, and the width collapses at a burst: an allreduce with gaps and greetings, four hosts | 5.5 s, against 3.5 with no optimism | 3.6 s |
| Solo and shared rounds are timed: `incast-roce` beside a busy loop on every core | 8.7 s, 19 core-seconds | 7.0 s, 4.4 core-seconds |
| Workers sleep after 0.5 ms of solo rounds: a step of scale-up messages alone | 1.09 s, 6.6 core-seconds | 0.92 s, 1.2 core-seconds |
| A thin solo round gives a turn only to the blocks that have work: the same step, three runs each | 1.30, 0.99, 2.04 s | 0.93, 0.80, 1.21 s |
| No speculation is tried while long windows are ahead, and sharing is judged by 16 rounds at least: `step-256`, with the flat NIC | 40 s under `perf` | 34 s |

In its rings `step-256` now runs windows of 75.2 µs, which take as long as a leaf's events do.

## What failed, and what was not built

- **Wrong guess: rollback of single LPs could go.** It is twice as fast as none on `phold-remote`, and takes thin RPCs on four hosts from 15,100 exchanges to 600. Events cross at short notice all the time there. So it stays, with its trials.
- **Clipping a gap to four times the last move** mended the allreduce with gaps, but not the one with greetings, whose gaps follow each other. The window grew to 100 µs, and the next burst undid 40,000 events in each of ten rounds: 7.5 s.
- **Wrong guess: greetings would end every window.** All routers greet at one instant, so they end one in 10 ms.
- **Costing a snapshot at 256 bytes an event,** as the history does, was too little for cold LPs. With a backoff of 32, `shared-cluster` undid 0.5 M events and took 1.4 to 2.0 s against 1.2. It now undoes 0.08 M.
- **Islands** of blocks that one worker runs together were not built. In `step-256` a leaf is one already. In `step-16k` the least island is a pod, and only 1.3 pods are busy at once.
- **Saving each LP when it is first touched** was not built. The window's own code and `memmove` together are under 3% of the profile.
- **One stalled round once left a whole size of round to one worker** for half a second, and speculation that a thin phase had opened kept long windows out of the next burst. Together they cost `step-256` 7 s.
- **A lone host's window first counted as one round.** The leader then saw rounds of 9 ms, gave the work to four hosts, found them far slower and went back, again and again. It now counts as the rounds that it stood for.
- **Neighbours that wait for each other,** in place of the barrier, would be unsound: a layout lets any block send to any other. **Skewed fronts** were not tried.

## What still loses

- A lone worker often has one block, so nothing crosses and nearly all of its run is long windows. Eight workers take 1.76 s over `incast-roce`, and one takes 1.18.
  Beside a busy loop on every core they take 7 to 10 s against 2.3, and 4.7 against 2.1 over `ring16-roce`. To merge all blocks while rounds stay solo would mend that.
- A second of thin RPCs on 2,048 endpoints has 23 events in a round, and most of them cross. One worker of eight runs it, in 4.3 s against 3.2 for a lone one, while the rest sleep.

## Planted bugs

Each seed of the engine's simulation runs a second time, with windows wherever they can open. It catches the nine bugs that `scripts/weakened-rules long windows` plants, within 5,000 seeds.
It misses a tenth in 30,000: a host that runs on after its report. That needs a host that has stopped at a maintenance event, and hears of a later real one only after it has reported. `simulation/after_report.rs` builds that case.

**Speculation in a replay.** The report of an undone window could open the window of Time Warp. A block then guessed wrong, and sent another host an event below the proven horizon, which failed the epoch.
Hosts now do not speculate until GVT has reached that horizon. Seed 549755815605 found it.
