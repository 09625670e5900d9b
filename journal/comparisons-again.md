# The comparisons, run again

The fixes of [the network model's bugs](README.md#bugs) changed some results, so every case of the three comparisons was run with `d49f008` and with `224c806`, which is
the model's version 23. Only warpsim was run. The figures of BookSim, uet-htsim, ns-3 and the real machines are those that were measured before, and `d49f008` gave what the documents then said.

**All are within their tolerances, and no tolerance or fitted constant was changed.** The documents' figures "on other cases" could not be renewed, since their data is not at hand.

## BookSim

One row of [the tables](../docs/booksim.md) moved. The fat tree saturated at 0.657, which is 1.7% above BookSim's, where it had been 0.641 and 0.7% below.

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
