# What UGAL compares

UGAL here knows only its own router's ports. Both tests use the network of `corvane-1k.toml` at load 0.4: its own traffic, and each group sending
to the next, where minimal routing gets 0.031 and Valiant's 0.400.

## A waypoint behind the same port

The first version (5d22e81) drew one waypoint. Under next-group traffic it carried 0.32, with a p99 of 106 µs and 15,658 retransmissions, and no bias
mended that. One waypoint in eight or so lay behind the very port that was congested, looked no better, and lost. That alone sent more
packets down the one global link than it can carry. Since 79e4805 such a waypoint is drawn again, and it carries 0.397.

## The bias

A port's load leaves out the bytes that an idle link has in flight anyway. Otherwise a long link would always look busy.

| `bias` | own traffic: indirect | mean, p99 latency | next group: accepted | mean, p99 latency |
| --- | --- | --- | --- | --- |
| 0 | 36.6% | 2.05, 3.92 µs | 0.398 | 5.1, 28 µs |
| 8 KiB | 12.4% | 1.84, 3.73 µs | 0.398 | 5.3, 33 µs |
| 16 KiB | 4.8% | 1.81, 3.73 µs | 0.398 | 5.5, 37 µs |
| **32 KiB** | 1.0% | 1.82, 3.88 µs | 0.397 | 5.9, 44 µs |
| 64 KiB | 0.1% | 1.84, 4.07 µs | 0.395 | 6.5, 56 µs |
| minimal routing | 0 | 1.84, 4.15 µs | 0.031 | 81, 88 µs |

Anything from 8 to 32 KiB is about as good. The default is eight packets or half a buffer, 32 KiB here: its mean is within 1% of the best on benign traffic,
for a fifth of the misrouting. A designer who expects hostile traffic can set `routing.bias` lower.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Topologies

A router's ports to routers come first, and then those to its endpoints.

| kind | wiring |
| --- | --- |
| `dragonfly` | With g groups of a routers that have h global links each, a pair of groups has m = ⌊ah / (g − 1)⌋ links. The c-th link from group x to group y is x's *slot* s = ((y − x) mod g − 1) m + c, and is on port a + ⌊s / a⌋ of x's router s mod a. Port i < a leads to the group's router i. |
| `dragonfly-plus` | Each leaf of a group is wired to each of its spines. The spines have the global links, dealt out as in a dragonfly. All leaves are numbered first, group by group, and then the spines. |
| `fat-tree` | Leaves are numbered first, then middle switches, both pod by pod, then top ones. With k = `radix`/2, a pod's i-th middle switch is wired to the top switches ik to ik + k − 1. |
| `clos` | The switches of a tier that serve the same leaves make a *group*. With p `parents`, the i-th switch of a group is wired to the switches ip to ip + p − 1 of the group above, by `links` cables each. Routers are numbered tier by tier from the leaves, and ports that lead up come first. Links to the top tier are `global`. A tier with 0 `parents` is left out, with those above it, and the rest keep their kinds of link. |
| `mesh`, `torus` | In dimension d, port 2d leads up and port 2d + 1 down. A dimension of length 2 has one link, even in a torus, and one of length 1 is left out. |
| `hyperx` | Each row is fully connected. |
| `graph` | Ports are in the order in which the file names the links. |

A graph's `file` is an edge list, or a file of `ibnetdiscover`, ns-3, Graphviz, GraphML, htsim or BookSim: see [importing](../docs/importing.md#topologies).

### Routing

A topology offers the **next hops** that begin a shortest path, counted in links. In a dragonfly a path has one global link
at most, and of a pair of groups' links only those that need the fewest local hops count. In a dragonfly+ a path between groups
goes up, across and down. In a fat tree or a Clos they are all the ways up, until the way down. In a mesh, torus or HyperX, `spray`, `adaptive` and `two-choices` may go on in any dimension that is not yet
right, and the others in the first only. Half way round a ring, the direction is fixed by the packet's hash.

A port's **load** is the bytes that wait for it without credit (under `fifo`, all that wait), plus those that it has granted
and not been credited, less those of the latter that an idle link holds anyway: bandwidth × (2 × latency + `delay` + `credit_delay`) + one full packet.

| kind | at each router, of the next hops that are not dead |
| --- | --- |
| `minimal`, `ecmp` | The one with the least hash of (seed, source, destination, router, port). A flow keeps to one path. |
| `destination` | Number ⌊d / s⌋ mod n of all n next hops, dead or not, counting one cable to each neighbour by its number and then the next. The destination is the d-th endpoint, counted router by router. The stride s is 1 at a router that has endpoints, and above that a child's stride times that child's parents. On a tree this is d-mod-k. The destinations of a dead port are dealt out over the live ones, and no other moves. |
| `spray` | As `minimal`, with the packet's time of transmission in the hash, so each is equally likely. |
| `adaptive` | The one with the least load, with ties broken as in `spray`. |
| `two-choices` | The less loaded of two that are drawn independently as in `spray`, or the first if they tie. |
| `valiant` | The first router draws a *waypoint* uniformly from all routers that have endpoints and can be reached. The packet goes there and then to its destination, each leg with ties broken as in `spray`. It goes direct if the waypoint is either end, and is delivered as soon as it meets its destination's router. |
| `ugal` | Let q be the load of the first hop of a path and H its links. If q<sub>direct</sub> > `bias`, the first router draws a waypoint whose first hop is not the direct one (in four tries), and uses it as `valiant` does if q<sub>indirect</sub> H<sub>indirect</sub> < (q<sub>direct</sub> − `bias`) H<sub>direct</sub>. If all direct first hops are dead, it draws as `valiant` does. Ties within a leg go to the least load. |
| `progressive` | Only on a dragonfly. As `ugal`, but a packet that has set out directly is judged again at the next router of its first group, which sees the load on its global link. |

With `routing.via = "group"`, the waypoint on a dragonfly is moved to the router at which a link from the first group enters its own, which saves a local hop and a virtual channel. That is the first router's own link, if it has one. One in the first group means none.
`routing.bias` defaults to eight full packets, or half a buffer if that is less; under `uet` and `roce`, which keep queues short, it is 1/64 of a buffer at most. Acknowledgements are routed like any packet.

### Static routes

`routing.kind = "destination"` picks each hop by the destination alone, as InfiniBand's tables do. On a tree it is d-mod-k: every endpoint has its own way down, and no two flows of a shift share a link
of a full tree. Compare adaptive routing with this, and not only with `ecmp`, whose hash makes flows collide by chance.

It works on any topology and with either kind of router. [The network model](../docs/network-model.md#routing) has the rule. It reads no entropy, so on Ethernet `load_balancing` only chooses among planes.
Half way round a torus, the direction still goes by a hash. When a link fails, its two routers send its destinations other ways, and no other router's table changes.
