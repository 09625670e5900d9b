# Partitioning hosts by phases and traffic

**The problem.** Hosts were given runs of neighbouring LPs, by the sum of the recent load. In a training step a pod is one stage of the pipeline, so the hosts were busy one after another.
Nothing knew who talks to whom, so rails could not be found. And every loss or return of a host divided all LPs afresh.

## Measuring

Events pay nothing. Now and then a block that has just read its mail *surveys* the events that are due in its turn: it counts them by segment, and traces 128 to their senders.
It then works 64 events for each that it looked at before it does so again. A host's report has the load of its segments, and up to 256 pairs of a sender and a receiver.
Counting at each send was rejected, since narrow events have no sender and the hot path would have paid.

The leader sorts the reports into *phases*: a report joins a phase if seven tenths of their loads lie in the same places. Later reports count for more, but no phase is forgotten, and the history outlasts a move.

## Partitioning

The cost to lower is the sum, over the phases, of the busiest host's load, plus one event for each event that crosses.

| option | |
| --- | --- |
| METIS, with a constraint for each phase | Not tried. It takes balance as a hard limit on every constraint, where we need to weigh some fifty phases, of which many are slight or can't be balanced at all. It would also bring a C library into the leader's loop. |
| dealing ranges in turn, as before | It knows no traffic, and evens out only the sum. It is deleted, but for a run's first partition. |
| our own, on several levels: chosen | About 250 lines. Nodes that talk most are joined while they fit on one host in every phase, so a rail becomes one node. |

The leader keeps one such partition for each lookahead at which hosts could be cut, and tries each new report on them before it learns from that report. So noise in the sample causes no regret, and no move.
Making one for `step-16k`'s 2,048 segments takes 10 to 20 ms, or up to 90 on crowded cores, and is repeated only when the history has grown by half or the partition fails.

The worst that we could contrive, a new random phase in every report, took 290 ms with 25 hosts, which is too near the time after which a leader is suspected. With half the units, and a limit on the phases' size, it takes 60.

Eight hosts of one worker, on two cores of a crowded machine, one run each. The figures are the busiest host's load over its fair share, in typical reports of the dense phases, so 1 allows a speed-up of 8.
Wall times on two cores say nothing, and were not compared.

| | before the first move | after it | events that cross, before and after |
| --- | --- | --- | --- |
| `step-16k`, its first bursts | 3.4 to 5 | 1.1 to 1.4 | 12 to 28%; 27% |
| one pod's gradient rings | 1.7 to 2.3 | 1.1 to 1.3 | 1.6%; 1.7% |
| a step on 1,024 GPUs, with two planes and no rails | 3.3 to 4.8 | 1.3 to 2.1 | 9%; 11% |
| a step on 128 GPUs, with two on a leaf | 7.6 | 1.2 to 1.6 | none; 19% |

The last three rows are from before the first wrong guess below was mended. The smallest step has about 3,000 events in a round, so a move seldom pays there, and it ran for a minute without one.

**Wrong guesses.**

- *That events cost the same everywhere.* Lowering the cut put spines with spines, and leaves with leaves. A partition that promised the busiest host 1.12 times its share then gave it 1.9. The units that are a lone LP are now evened out among themselves too.
- *That the best lookahead can be chosen from the latest report.* The choice flipped with each phase, and each flip spoilt the regret. Each lookahead now has its own.
- *That exchanges follow from the lookahead alone.* Where nothing crosses, hosts run ahead. One move of the smallest step evened the load out, and took the exchanges from 19 a second to 1,200. A quiet cut now counts as 15 times fewer exchanges, which is a prototype's figure.

**What it can't do.** A ring's packets are sprayed over all the spines of a pod, so while a switch is one segment they cross between hosts wherever the leaves are.
Rails are found in tests with segments that talk directly, but in a real fabric the partition can only make the phases even.

## Hosts that come and go

Each plan records who has what. A lost host's ranges are cut into about sixteen pieces and dealt to the least busy. They go back when it returns, or whole to a spare that takes its place. A newcomer takes pieces from the busiest.
If that would leave the busiest host 15% worse off than a fresh partition, as when the hosts double, all is divided afresh.

Consistent hashing needs no record, but with a few groups for each host its shares are far from even.
