# What-ifs: converting a checkpoint

**The problem.** Twenty variants of a late fault cost twenty whole runs, though all of them compute the same first nine tenths. A checkpoint
belongs to one scenario, and every promise rests on that. So a run can't simply resume from another's.

## Where the change is made

| option | why it was, or was not, chosen |
| --- | --- |
| The hosts load the old checkpoint, and patch it as they do. | Every recovery before the first commit would need the old run too, and the protocol would have two kinds of checkpoint. Not built. |
| A running process forks at the change, as in Hybinette and Fujimoto's cloning. | The question must be known beforehand, and a fork does not outlive its machine. Not built. |
| The launcher converts the checkpoint, and stores it as the new run's own. | Chosen. Recovery, `verify` and `--store` needed no change, and a what-if that is killed is just a run that has a checkpoint. It costs a copy: about 200 MB for the main job. |

## What makes a checkpoint safe

A rule for each key is not enough, because the reach of a change depends on the run: a port may have booked its link past the time of the
fault. So there are three tests, and a checkpoint that fails one gives way to the one before.

1. The model gives the first time at which the two *scenarios* differ. A key that it has no rule for acts from zero, so a new key is safe by default.
2. The engine starts each LP under both scenarios. The events that only one start sends must still be pending, and are exchanged. The LP's random
   numbers and its count of sends must be alike in both, or else unused since.
3. The model converts the LP's state, and refuses if the change has already touched it. As a check, the same conversion must turn the old
   start into the new one, byte for byte. That would catch state that comes to depend on the faults or the traffic later.

A change of faults alone converts only the shards that hold a failed link.

## Traffic that starts late

An entry sets its first timers at time zero. They used to be counted among the endpoint's sends, so adding a job at 1 ms changed the key of every
later event, and with it the digest. They are now numbered apart. That changes the digest of scenarios that have a `start`, and a tie between such a timer and another of
the same endpoint's may fall the other way. Of 536 random scenarios 7 then differed from `a61cfa7`, all with traces and round times. Three of our benchmarks that have a `start` gave the
same result but for the digest, and so did the first 40 µs of `ai-131k` and 60 µs of `aurora-day`.

**A wrong turn.** Such a stream also draws its first gaps at time zero. We first gave every late stream random numbers of its own, which is what a what-if needs. But that changed the latencies
of existing scenarios as a new seed would, so it was withdrawn. The key `seed` now asks for it, and the message suggests that key.

## The test

`crates/warpsim/tests/random/what_if.rs` changes a random scenario at or just after a checkpoint, and compares all files with a run from zero. The runs are sequential or parallel, on one host
or several, with or without `--store`, and a fifth are killed on the way. Of the first 1,100 seeds, 1,062 give a valid pair and all are equal. Of the 856 that are not killed, 362 start from a checkpoint.

In 1,900 earlier seeds it found one real difference. A queued message keeps a copy of its endpoint's random numbers, even if nothing is drawn from it, and that copy showed in a diagnostic's `state`.
Diagnostics no longer print random numbers.

| planted bug | seeds that fail |
| --- | --- |
| links that are booked ahead are ignored | 10 of the first 474 |
| a stream that has ended may be lengthened | 10 of the first 158 |
| shifted random numbers are ignored | 9 of 550 |
| hellos are not taken to be sent early | 4 of 1,100 |
| a checkpoint after the new run's end is used | 4 of 1,100 |
| the quarters of the measuring window are ignored | 3 of 1,100 |

The last three went unseen in 550 seeds. They were found with twice as many, and with checkpoints that are also aimed at the times of hellos and past the end of a run. So the quarter of the seeds that run by default is a smoke test, and a change to `change.rs` deserves a few thousand.

## Sweeps

A sweep runs the variant that differs last up to a few checkpoints, and then every variant `--from` those. Comparing all pairs of runs would build a model for each pair, so values are only compared with their neighbours
on an axis. A wrong guess there costs time and nothing else, since each run makes the three tests itself. Variants within a fiftieth of the beginning share a checkpoint.

The aim was 20 variants of a fault in the last tenth of the main job's traffic (`--vary faults.0.at=180us:199us:1us`) in five times one run. One run each, on 22 cores that other work was using too:

| | one run | 20 variants | ratio |
| --- | --- | --- | --- |
| the main job, wall time | 24.8 s | 63.1 s | 2.5 |
| the main job, processor time | 200 s | 640 s | 3.2 |
| `corvane-19k`, wall time | 1.05 s | 3.3 s | 3.2 |

The variant at 190 µs has the result and the tables of its run from zero. The sweep left 4.3 GB, most of it the variants' checkpoints.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Changes that reach back further than they seem to

A Poisson stream draws its first gaps at time zero, however late it starts, and takes them from its endpoints' random
numbers. Adding one therefore changes all that those endpoints draw afterwards. Give it a `seed` of its own, and it doesn't:

```console
$ warpsim run examples/failing-link.toml --from day1 --out incast --set 'traffic.1={kind="incast",to=[0],start="180us",messages=5,size="4KiB",load=0.1}'
The run starts from zero, because … has had other random numbers. …
$ warpsim run examples/failing-link.toml --from day1 --out seeded --set 'traffic.1={kind="incast",to=[0],start="180us",messages=5,size="4KiB",load=0.1,seed=1}'
The run starts at …, and no later, because `traffic.1` differs from 180us on, …
```

These reach back too, and the run says so when they do:

- A port books its link ahead, so a fault reaches back to when the packets that it loses were queued, and the first in-network reduction to those that it overtakes. Hellos are sent early: by a router's delay, or in an Ethernet tree by up to 10 µs.
- New traffic reaches back to the start of any message that is then passing through a scale-up switch.
- `measure = "steady"` follows from the traffic, and the default window from the faults too. To lengthen a run or add a fault from late on, give the window fixed edges.
- Entries and faults draw by their place in the list, so add new ones at its end. An entry with `random` endpoints avoids the other entries', and may move when they change.
- A new priority class changes every router's queues, and the first `duplicate-ack` changes what senders remember.
