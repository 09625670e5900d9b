# A leaf and its NICs as a group

Two thirds of a large training step are gradient rings. A ring's packet took 1,100 instructions, and [polishing had run out](flat-connections.md):
a call had under six packets, and every frame went through the calendar twice. The aim was rings five times as fast.
**That was missed.** They are 1.3 to 1.45 times as fast on one worker, and 1.15 times on 32 cores. No result changes.

## What rings really do

- `step-131k`'s messages are only 768 KiB, or 192 packets. Those of `step-16k` are 6 MiB.
- A NIC leaves the plain case about six times in a message: for its last packet, that packet's ack, the first packet, manifests and the ack timer.
- A leaf's queue towards a NIC never held more than one packet.
- So 96% of the events can stay in a group with the long messages, 93% with the short, and 91% in a slice of the step on 8,192 GPUs.

## The design

A `Group` is derived state, and is never saved. It keeps the frames between a leaf and its NICs, and parts of their states, over many quanta.
It gives all back before a checkpoint, a long window, a recut, an event that runs by itself, or any event at the switch that is not a packet.
A block that has groups does not speculate. So rollback, checkpoints and the reference know nothing of them. The check mode gathers and disbands them at random.

Ethernet's group has a clock of 32 bits, and goes in steps of one packet. Frames are tickets of five words, in rows.
The timing of ports and NICs, and the digest, run eight lanes at a time, with or without AVX2. Acks, NSCC and REPS stay scalar, and are written once.
A NIC that meets anything but the plain case takes the general code, and the others stay.

Groups don't cover planes, lossy links to endpoints, PFC, shared buffers, adaptive routing, schedulers, grants, go-back-N, or NICs with several busy connections.
NICs that are in no group still use `nic/steady.rs`, so **the plain case is now stated three times.** What it would cost to delete that file was not measured.

## What was tried

Instructions for each packet, in rings of 768 KiB on 1,024 NICs, with AVX2. About 25 are the last checkpoint's, and the first figure includes the start as well.

| | instructions | |
|---|---|---|
| no groups | 1,100 | |
| scalar lanes, with a track for each NIC | 900 | dropped |
| timing by vectors, and frames in a store | 794 | dropped |
| a loop for each deed | 757 | |
| sending in four loops | 793 | reverted |
| whole frames in rows, and no store | 715 | |
| receiving and the digest by vectors | **665** | kept |

Of those 665, the vectors take 156, acks 125, NSCC 35, entropies 25, and the general turns of NICs and ports about 170.
Estimates for scalar code were always about half of the real count. Those for vectors held.

## What it gained

Seconds of three alternating runs, on a quiet machine with 32 cores and no AVX-512. All digests were equal.

| | before, `97bb4f98` | after, `225ed91f` | speed |
|---|---|---|---|
| rings of 6 MiB, one worker | 2.16, 2.09, 2.03 | 1.44, 1.41, 1.47 | 1.45 |
| rings of 768 KiB, one worker | 2.31, 2.18, 2.10 | 1.69, 1.76, 1.72 | 1.27 |
| 10 ms of `step-131k`'s rings on 8,192 GPUs, 32 cores | 6.18, 6.12, 5.86 | 5.35, 5.10, 5.25 | 1.17 |
| `step-16k`'s rings on 1,024 GPUs, 32 cores | 2.76, 2.88, 2.81 | 2.49, 2.36, 2.55 | 1.13 |
| the first 400 ms of `step-16k`, 32 cores | 4.34, 3.31, 3.20 | 3.31, 3.18, 3.26 | 1.0 |

No whole step was timed. On 8,192 GPUs, events took 104 core-seconds instead of 129, but idle time stayed at 48.

## What is left

- On 32 cores a packet costs 200 ns, against 92 on one worker. About 30 of 128 blocks are stolen in each round, which may be why.
- A flow's acks and NSCC could be deferred, and run in batches.
- A lane could rejoin after one step, and not at the quantum's end. A manifest need not stop it.
- Planes and loss.
