# Choosing as a library does, and what that costs

It replaces [the choice by an estimate of the fabric](choosing-algorithms.md).

## The problem

The default algorithm was the one that a sketch of the fabric found quickest. So the design under test chose its own workload: under `roce`, twice the spines made an allreduce 1.8 times slower,
and no output said why. Collectives also had no costs of their own. Against 169 published times of GPU collectives the median error was 66%, and 16 KiB among eight GPUs took 1.5 µs where 19 were measured.

## The choice

NCCL never sees the switches, and MPICH has fixed thresholds. Both are now copied, and the tuner is gone, with the laws that compared a default with the best named algorithm.
What is lost: a default can be far from the best. With ranks dealt round four endpoints it takes 2,077 µs for the best's 519, and a small allreduce among 128 ranks 15.6 µs for 4.7. A real library would do the same.

## Where to charge the costs

| option | why, or why not |
| --- | --- |
| A slower port, and a longer `scale_up.latency` | One pair of figures can't serve three protocols, and it would slow all other traffic. |
| Each hop pays its own delay, and rings share one rate | Eight rings hide each other's hops, so the time nears the greater of latency and transfer, where the fit has their sum. Not built. |
| One cap for all of a rank's collectives | A tensor group's small collective would wait behind a step of the gradients. Not built. |
| **A step takes a hop, and then the longer of its messages and its own capped sending** | It needs one time for each ring. On an idle fabric it gives the fitted formula, and a slow one still shows. |

The figures come from an analytic model of the same costs, which has a median error of 8% and a 90th percentile of 32%. Its hops include the wires, so 0.13 to 0.2 µs was taken from those in a server and 0.6 µs from those between servers,
and the protocols' factors were raised to match. Simulated, that gave 7.5% and 32% with a median bias under 1%, so nothing was fitted again.
The model's 9.25 µs for posting a message comes from Slingshot's rows alone. The machines assume 2 µs, which no row tests.

At first the hop came after a step's messages, and NVLS paid its cap afterwards too. The time was the same, but the last message of 1 GiB arrived after 2.7 ms of 4.1, and `completion_time_ps` said so.

Trees and NVLS send a message to each other rank of a server, and not along a chain or to the switch. The ports' load is the same, and every rank still waits for a straggler.

## Smaller decisions

- **Servers always forward.** It is a rule of the server, and not of all-to-alls, so idle latencies and the sharing of ports follow from it with no second path.
- **Planes.** Picking `direct` to reach them has p² messages and hashes unevenly. Instead `ecmp` has a connection for each plane, and a credit NIC never pins a flow: 16 MiB on eight planes of RoCE take 690 µs, for the wire's 650.
  Doing that for jobs alone would make a NIC's state depend on the traffic, which a what-if may change.
- **A line has one ring.** Two rings in opposite directions were tried first, as on a torus. On a mesh of eight they took 429 µs for one ring's 317, since each one's last hop crosses all of the other's links.
- **`double-tree` over connections.** Ranks with little to send ran ahead, and their later chunks took turns with those that were awaited. A step there now lasts as long as the busiest rank's NIC needs (among credit routers that cost 1%, and is not done):
  64 MiB among 30 ranks went from 4,137 µs to 3,422 under `roce`, for the formula's 3,007.
