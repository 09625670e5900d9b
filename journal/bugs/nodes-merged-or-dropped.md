# Nodes and cables of a topology file were merged, doubled or dropped

**Found by** independent tests of the readers.

**How it showed.** All with status 0 and no warning:

| file | gave | now |
| --- | --- | --- |
| DOT with `1` and `R1` | one router | refused, since the guide calls them one and the format two |
| `Leaf #1` and `Leaf #2` in an edge list | the router `Leaf` | refused, since the guide lets a comment begin there |
| `[role=host, type=model]` | a router | an endpoint |
| a host with no cable | the next took its number | it keeps its number, and is named. Also in ns-3, `ibsim` and `anynet` files |
| each host's cable from both ends | twice the hosts | the warning that links between routers had |
| two edges from a host to one switch | one cable | two |
| `directed="1"` | two cables | one |
| `Switch 40` with two cables | a price of two ports | of 40 |

**Cause.** Nothing held the file's nodes against the network's. Endpoints existed only through links, and the pairing of directed edges had a rule for each kind of node.

**Fix.** `attributed::Graph` gives each declared node a key of its own, and `Builder` accounts for every declared endpoint and pairs all directed edges alike.

**Tests.** `topology_nodes.rs`. All failed before the fix.

**Cost.** Files of the first two kinds are refused.

**Checked independently.** The first fix missed `Rack #1 ToR`, and refused comments behind `r1` and `e0`, which are no names. Both are mended, with cases in the same test.
