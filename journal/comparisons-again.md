# The comparisons, run again

The fixes of [the network model's bugs](README.md#bugs) changed some results, so every case of the three comparisons was run with `d49f008` and with `224c806`, which is
the model's version 23. Only warpsim was run. The figures of BookSim, uet-htsim, ns-3 and the real machines are those that were measured before, and `d49f008` gave what the documents then said.

**All are within their tolerances, and no tolerance or fitted constant was changed.** The documents' figures "on other cases" could not be renewed, since their data is not at hand.

## BookSim

One row of [the tables](../docs/comparison.md) moved. The fat tree saturated at 0.657, which is 1.7% above BookSim's, where it had been 0.641 and 0.7% below.

It is given as a graph, and the file numbers its routers from the leaves up. By those numbers no path had a valley, so all packets took one channel, as in BookSim.
After [N10](bugs/n10-channels-that-are-not-counted.md) a graph ranked its routers by their distance from router 0, and paths spread over several channels. The figure still agreed, but was of another network.
Now [a fat tree is ranked from its leaves](bugs/trees-given-as-graphs.md), and both tables are as they were.

## Ethernet

All 134 figures are within tolerance, and the furthest out uses 63% of its own. 38 moved, in six cases under Ultra Ethernet, and none under RoCE.
These are the means that moved by half a percent or more, as differences from the reference:

| mean completion time | `d49f008` | `224c806` | why |
| --- | --- | --- | --- |
| `poisson_rccc`, all flows | +0.2% | −0.7% | [E1](bugs/e1-rccc-never-ends.md) and [N3](bugs/n3-held-acknowledgements.md) |
| `poisson_rccc`, small flows | −0.5% | −3.3% | The same, and chance: on 40 seeds it is +0.1% and −1.2%, each give or take 0.5%. |
| `late_mice_nscc`, the mice | −0.2% | −0.8% | N3 |
| `incast8_nscc` | +0.7% | +1.2% | N3 and [E2](bugs/e2-idle-timers.md) |
| `poisson_nscc`, small flows | +0.2% | −0.5% | N3 and E2 |

`alltoall_os4` and `incast128_rccc` moved by less. The causes were told apart by runs with an acknowledgement for each packet, in which N3 has nothing to do. `late_mice_nscc` and `alltoall_os4` then give the same means
in both versions. The two cases whose timeout is over 100 µs do not: under E2 their timers go off more often, and each time draws a random number, which acts like another seed.
That E1 moves `poisson_rccc` is from reading the fix, and was not isolated.

With [version 24's fix of `rccc`](bugs/many-flows-under-rccc.md) all 20 cases were run once more. All 134 figures are still within tolerance, the means above are the same, and so are the 54 means of the variants that run `rccc`.

With version 28 they were run again, and the plot is of that run. All 134 are within tolerance. The RoCE victims' means are 15% and 26% low on five seeds, and 3% high and 7% low on forty.

### The variants

Of [the variants'](ethernet.md#cases-that-it-was-not-written-against) 247 means, 237 are within the tolerance of the unchanged case, in both versions. Nine of the ten misses are the same. The tenth is of
`poisson_rccc`'s small flows, where 7.4% is allowed:

| variant | `d49f008` | `224c806` |
| --- | --- | --- |
| REPS | **−7.5%** | −6.0% |
| an acknowledgement for each packet | −7.0% | **−8.1%** |
| the same, on 30 seeds in place of three | −7.4% | **−8.3%** |

So the new miss is no chance of our seeds: those flows are about 1% quicker than they were, as in the unchanged case. But the reference's figure is of one run, and its runs of this case have a standard deviation of 3%.
Nothing was tuned to meet it. Of the other nine, only that of the same flows without trimming moved by more than half a percent, from −10% to −12%.

## Real machines

Twelve of the 176 predictions moved, all of one job on LUMI. One moved by 2.2%, one by 0.7%, and the rest by under 0.3%. So the median error of the medium sizes fell from 14.5% to 14.3%, and
nothing else in [the table](../docs/hardware.md) changed. The median error on the rows that the costs were fitted to is still 7.2%.

The cause is [N8](bugs/n8-waypoints-drawn-twice.md): LUMI's hosts are slower than its links, so UGAL decided twice. With minimal routing, or with links as slow as the hosts, the row that moved most is the same in both versions.

## Why BookSim differs

In `scenarios/booksim/`, a flit is a packet of 125 bytes on a link of 1000 Gbps, routers take 2 ns and queue in FIFOs, and there is no transport.

One FIFO switch at full load:

| ports | BookSim's limit | ours | difference |
| --- | --- | --- | --- |
| 2 | 0.750 | 0.995 | +32.6% |
| 4 | 0.655 | 0.691 | +5.6% |
| 8 | 0.619 | 0.623 | +0.7% |
| 16 | 0.601 | 0.603 | +0.2% |
| 32 | 0.593 | 0.594 | +0.2% |
| 64 | 0.590 | 0.588 | -0.2% |

The figures in these reasons are calculated, not measured.

- **BookSim's uniform traffic includes the sender**, whose packet crosses one router. Ours never does, so in the mesh and the torus the
  mean path is 1.3% longer. That is most of their difference in latency. It also explains the misses on small switches: with two
  ports, each input has only the other's output to ask for, so nothing ever collides.
- **Poisson sources queue and Bernoulli ones do not.** A source at load ρ adds M/D/1's ρ / 2(1 − ρ) cycles: 0.21 at 0.3, which
  is 4% of a lone switch's latency. Packet latency leaves that wait out, and the column "with the source's wait" shows it put back.
- **The torus and the dragonfly saturate up to 3% sooner.** The longer paths put 1/63 and 1/71 more load on their links. They are also the two
  cases with two channels, where arbitration matters most: BookSim matches inputs to outputs once a cycle and has two channels
  on an endpoint's link, while we grant an output whenever it falls free and have one. We have not measured these two effects apart.

With four channels the allocator matters. In BookSim's, an input whose first choice loses sends nothing in that cycle. Ours tries its other channels, as BookSim's `wavefront` does, which carries 0.393 at full load.
Just above half of saturation, the torus's packet latency is 8% more than BookSim's.

## How the Ethernet cases are judged

`scripts/compare-ethernet` gives the topology, the buffers and the transport, and uet-htsim's own
`base_rtt`, `retransmit_after`, `entropies`, `control_weight` and `fair_idle_line`.
A figure's tolerance is 2.5 standard deviations of one reference run, or at least 5% of a mean time and 10% of a p99 (10% and 15% for RoCE), 15% of a count and 30% of the pauses. All 134 figures are within tolerance.

On one worker, the ten cases of over 200,000 packets run at 500,000 to 1,300,000 data packets for each core-second, where the peers were measured at 25,000 to 150,000. `--sequential`, the reference engine, manages 360,000 to 900,000.
[`scenarios/bench/ai-131k.toml`](../scenarios/bench/ai-131k.toml) is the benchmark at full size: 131,072 endpoints, 8 planes and 134 million packets.

## How the real machines are set up

On the rows that the costs were fitted to, the median error is 7.2%. The worst prediction is a ring all-gather of 256 MiB on 32 of Leonardo's nodes: 21.1 ms, where 11.9 ms was measured.

On Leonardo a step of a small ring took over twice as long in the jobs of 128 and 254 nodes as in smaller and larger ones. Nothing recorded says why, and nothing here predicts it.

A machine other than those three is taken to be like Leonardo, and several ranks on a node share its
bandwidth; neither was fitted. To save time, packets grow from 4 KiB until the largest message has 32 of them, and buffers grow with them.

For GPUs, a row that can't be run within 19 minutes counts as 100% off. The largest, of 16,384 GPUs, takes about 17 core-minutes. No fitted figure is for a single row. They were fitted with formulas of the same costs, and then the wires' latency was taken out of the hops. The machines' `post`, `scale_up.latency` and `overlap_cost` were not fitted.

- **Steps mostly test computing.** Only the collectives test the network.
- **From 64 GPUs on, a virtual stage of four or more layers** is simulated with one and with two, and the time is extrapolated. On 13 small rows that moved it by 0.2% at most.
- **No source gives its fabric,** so the script takes one that does not block, with packets of 4 MiB. This says nothing about routing or congestion.
- **The machines have the NICs of InfiniBand and RoCE.** For EFA the script sets `host.library` to `{ nic_hop = "7900ns", nic_share = 0.97, post = "9250ns" }`, and for Slingshot to 1,100 ns, 0.7 and the same.
  The worst rows are on those two, for vectors up to a few MiB.
- **Other GPUs** are a machine with some keys overridden, and GPUs that share NICs each get their share. `scripts/gpus` has these rules.
