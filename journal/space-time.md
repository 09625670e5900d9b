# Hosts with clocks of their own

**The problem.** All hosts keep one virtual clock, and exchange once in each lookahead. A training step seems to have stages that work apart for long, so hosts that ran at
different virtual times might make slow networks pay. This entry measures how much of that parallelism there is. **Nothing in it was built into warpsim.**
"Today" is commit `763513f2`. The prototypes and their scenarios are in [`space-time/`](space-time).

**There is little in `step-131k`.** Its sixteen stages' rings look independent, but they are one causal chain. Only about 1.5 hosts can be kept busy with no packets crossing between them.
On slow VMs, no design here beats one 32-core machine. The step's parallelism lies in space, and that needs a fast network.

Two prototypes run the real model exactly over a 2 ms round trip. They pay for some other shapes.

## What was measured

`census` follows a sequential run. It cuts time into slabs of 2 to 70 µs. Whatever talks within a slab is one *tile*. A tile follows the last tiles of its parts, and those that mailed it.
**P** is all events over those on the longest chain of tiles. So P hosts can be busy if only state moves. *In step* is the same if all keep one clock.

The whole step is too long for this. Its stand-ins keep 16 stages of two pods, and shrink every time and size by one factor. `step-1k` ends at 150.0 ms, and a 64th of the real step is 149.5.

| scenario | events | P, whole switches | P, today's segments | P, ports | in step |
| --- | --- | --- | --- | --- | --- |
| `step-2k` | 2,199 M | 1.02 | **1.44** | 1.43 | 1.26 |
| … its bursts | 270 M | 1.06 | 4.13 | 4.08 | 1.37 |
| … its rings | 1,929 M | 1.01 | 1.32 | 1.31 | 1.25 |
| `step-1k` | 295 M | 1.08 | 1.68 | 1.66 | 1.28 |
| `rings-8k`: one real stage, for 300 µs | 104 M | 1.00 | 1.00 | 1.00 | 1.00 |
| `step-pods`: the shape of `step-16k` | 978 M | | 5.9 | | 4.0 |
| `step-256` itself | 1,707 M | | 7.6 | | 7.4 |
| `moe` | 665 M | 1.8 | 2.9 | 3.0 | 1.9 |
| `fsdp` | 234 M | 1.00 | 1.02 | 1.03 | 1.02 |
| `jobs-packed` | 210 M | 26 | 34 | 36 | 5.2 |
| `jobs-scattered` | 322 M | 1.01 | 1.05 | 1.06 | 1.02 |
| `serving` | 184 M | 1.4 | 3.3 | 3.9 | 1.3 |

Ports give hardly more than segments do. State is small: two real pods in mid-ring take 3.7 MB compressed, with 111,000 pending events.

## What couples things

- **The last backward send.** A stage reduces gradients while its last backward pass still runs. About two thirds of the way through its rings, the same NICs send the burst that starts the next stage.
  `nudge` delayed one packet in the first stage's rings. In four trials, of 10 to 100 ns, over 95% of the NICs' traffic changed in every later stage watched, judged in slabs of 10 µs. One was watched through all sixteen. A delay of 1 ns died out.
- **Shared ports between pods.** Each ring has two flows that cross pods. They join a stage's eight rails within 20 µs. Where a stage is one pod, the rails are apart, and the rings' P is 9.
- **An LP's history.** Its counters, random stream and connections put its bursts in order. The job's graph would allow a P of about 15 in the bursts. With no stragglers it is 7.9.
- **Stragglers.** Their late bursts tie stages together again. In stand-ins with one, two and eight, the bursts' P is 5.6, 4.1 and 3.2. The real step has 128.
- **Greetings** halve the bursts' P, from 4.1 to 2.2. The table leaves them out, since their verdicts can be foreseen.
- **Scale-up messages, manifests and link faults** are in the figures. Samples were not tried. They add to ledgers, so should couple nothing.

## The prototypes

Hosts are threads that share no state. Each has one core, a 2 ms round trip, 70 MB/s and 150 µs of processor time for each message. Both use the plain handlers and the real digest, and keep no tables.
**Every digest in these two tables is the product's.** Times are single runs on a crowded machine, against the same loop run alone.

`episodes` is design B. A leader runs thin traffic, and sends heavy tiles to six hosts. A tile that missed an event is undone, with all that followed from it.

| | speed-up | undone | tasks | moved |
| --- | --- | --- | --- | --- |
| `bursts`, with a P of 7.9 | 4.0 | 16% | 1,032 | 71 MB |
| `jobs-packed` | 2.2 | 13% | 1,566 | 69 MB |
| `serving` | 1.7 | 1% | 1,761 | 65 MB |
| `step-1k-plain` | 0.8 | 7% | 1,425 | 118 MB |
| `jobs-scattered` | 0.9 | 2% | 181 | 194 MB |

Its one-thread leader limits the first four. It has no greetings, faults or suspension. 24 small runs with other settings were exact too.

`margins` cuts one tile among hosts. Each also runs *ghosts* of nearby NICs, to predict its mail. Hosts add the hashes of real mail, and take away those of predicted mail.
A window is right while the sum is zero. So a bad ghost costs only time. These are 600 µs of `rings-8k`, after 80 µs that are run alone to find the flows:

| hosts | mean window | busiest host, over its share | undone | sent by a host in a window |
| --- | --- | --- | --- | --- |
| 4 | 24 µs | 1.18 | 12% | 304 kB |
| 8 | 18 µs | 1.43 | 16% | 368 kB |
| 16 | 18 µs | 1.71 | 9% | 391 kB |
| 32 | 10 µs | 3.07 | 19% | 533 kB |

Four hosts were 2.4 times as fast as one, with 53 exchanges. The other rows are counts, taken with no delay. A deeper margin held for 57 µs, at 3.2 times the work.
Windows shrank as the runs went on, and the cause was not found. One core computes far more slowly than a VM, so both prototypes flatter the network.

## Estimates

These scale the measured run: 1,359 s of bursts and 3,109 s of rings on 32 cores. They assume equal cores, and no noisy neighbours.

| `step-131k`, in seconds | 1 × 32 cores | 16 VMs | 100 VMs | 16 × 32 cores, 30 µs apart |
| --- | --- | --- | --- | --- |
| today | 4,468, measured | about 25,000 † | about 25,000 † | 1,100 |
| A: islands with their own clocks | 3,600 at best | 10,900 | 8,000 | **360 to 500** |
| B: tiles | 3,600 at best | 10,600 | 10,600 | 2,650 |
| tiles with margins | no gain | 5,300 | 4,900 | 1,050 |

† From the slices that ran on 25 VMs. One VM alone would take about 17,900.

- **A** is a replay of `step-2k` with an oracle, so nothing is undone. It is the best of a few partitions, by pods or by rails, and uses only 32 of 100 VMs. The 500 allows for a leaf being serial.
- **B** takes a P of 3.2 for the bursts and 1.4 for the rings. It needs no fast network, so four 32-core machines would do as well as sixteen, and two would take 2,900 s.
- **Margins** take the counts above, 2 to 3 ms for an exchange, and no overlap with computing. Perfect overlap would give about 3,600 s on 16 VMs.
- **Today on a fast network** takes 150 µs for an exchange. It has never been measured.

| speed, over that of 1 × 32 cores | A on VMs | B on VMs | A on 16 × 32 | B on 16 × 32 |
| --- | --- | --- | --- | --- |
| `moe` | 0.2 | 0.5 | 5.7 | 2.9 |
| `fsdp` | 0.1 | 0.2 | 4.7 | 1.0 |
| `jobs-packed` | 1.9 | 1.0 | 8 | 8 |
| `jobs-scattered` | 0.03 | 0.1 | 1.3 | 1.0 |
| `serving` | 0.02 | 0.2 | 0.8 | 3.2 |

One VM is 0.25. These runs are small, and longer ones would bring B on VMs nearer to P/4. More than 16 VMs did not help.

**On one machine,** free clocks gain P over *in step*: 2% on `step-256`, and 14% on `step-2k`. The idle time is inside tiles.

## The decision

**The step needs finer cuts in space.** If a leaf's down ports were slices, blocks could be smaller than a leaf. That attacks the 20% of waiting on one machine, and the floor on a fast network.
With all spines of one index on one host, a path would cross twice and not three times. Neither was tried here. The estimates above count on [skewed fronts](skewed-fronts.md), which have since gone.

**A's rollback is not built.** Its gain comes from the cut by rails, and not from running ahead.

**Nor are tiles,** since realistic shared fabrics gain nothing. Should slow networks ever have to pay for packed jobs, this is the design. It knows nothing of jobs.

| | |
| --- | --- |
| A tile | Some segments, from one time to another. It travels as checkpoint shards. A team of workers runs it with today's safe rounds, into its own ledger. |
| Its end | It falls quiet, parts in two, spends its budget, meets a *fence*, or reaches the time at which its mail to an outsider is due. |
| The leader | It holds every segment and the graph of tiles. It runs thin tiles on all its cores, and gives out heavy ones, the earliest first. |
| Stragglers | Mail for a tile that is away sets a fence. A host that has passed it replays. A finished tile is undone whole, with all that followed. |
| GVT | The least of the leader's pending events and of the starts of tiles that are away. It takes no messages. Ledgers below it are merged. |
| Checkpoints | The leader names a time ahead, as a fence for all. Each segment keeps its state at that time, and runs on. That is written once GVT passes. |
| Suspension | A failure ends its tile and suspends its segments. An undo wakes them. It is real if GVT reaches it. |
| Memory | Saved states and rows have one budget. Over it, the latest tiles are undone. The tile at GVT may always run. |
| The end | No real event is pending, and no tile is away. Maintenance events wait for a later real one. A tile that ran past the end is run again with a fence. |
| Failures | A tile is a pure function. That of a lost or slow host is given to another, in the same epoch. Losing the leader goes back to a checkpoint. |
| The model | A router plans the greetings that it will hear, and none is sent. That changes digests once. |

It would replace long windows, surveys, the partition by phases and traffic, and the first partition by islands: about 1,500 lines. It would add more than that.
Safe rounds, solo rounds and merges stay, inside a tile. Rollback of single LPs stays for thin traffic. Rounds between hosts and skewed fronts stay for a model that is one large tile.

| step | milestone |
| --- | --- |
| 1. Local greetings. Tiles, fences and undo on one host, in the seeded simulation. | `step-16k` gives the sequential windows, at most 5% slower, and shows a P of 4 or more. **Stop if it does not.** |
| 2. Remote tiles, checkpoints and failures. Delete what is replaced. | `step-16k` on 16 VMs is 4 times as fast as on one. A killed host costs only its tile. The main job is no slower. |
| 3. Margins, for a tile that is too large. | Windows stay above 15 µs for 10 ms of real rings. Eight VMs run them twice as fast as one. |

The three greatest risks:

1. **Shared fabrics have a P of 1.** Scattered jobs, sharded weights and wide all-to-alls gain nothing.
2. **The real step may be worse than its stand-ins,** and the leader may bound it. What it costs to load a tile into blocks was not measured.
3. **Margins are fragile.** They need flows from the model, and sliced switches. Switches of over 128 ports are not sliced. And they make a second way to run between hosts.

## Running it

```sh
git apply lab.patch && cp -r lab crates/ && cargo build --release -p lab    # in a checkout of 763513f2, with a copy of space-time/*
census scenarios/step-2k.toml tiles=block:4,port:4,switch:4,hello:4 split=400000 radix=64
census scenarios/step-2k.toml islands=pods:32:vm,rails:16:vm,rails:16:fast split=400000 \
    cost=1.613e-4 cost2=5.157e-5 bytes=30720 stretch=16 stage=128
nudge scenarios/step-1k.toml at=101000 until=151000 stage=64 endpoint=1000 late=10
episodes scenarios/bursts.toml hosts=0,6
margins scenarios/rings-8k.toml from=80 until=680 reference=1 runs=4:6:3:28
```
