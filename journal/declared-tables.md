# Readers that do not guess

It replaces the search of prose and the rules of spacing in [reading files](reading-files.md) and the bugs that followed it.

## The problem

Three rounds of fixes had taught the reader of tables to find a unit in a sentence, and to place a short row's cells by their looks and their padding. That took 277 lines, and each
independent check found more that it missed: `# arrival in ms`, `# Zeit in Mikrosekunden`, a comment below the rows, a length of 3 m that became 3 Gb/s. A column of cable counts was dropped,
and a table of neighbours with one row missing doubled a fabric's links. All were silent.

## The rule

Only a heading, a cell or the scenario says what a number is. Words are never read, and their presence alone makes a bare number doubtful.

| case | chosen | not chosen |
| --- | --- | --- |
| a bare time or size in a file with a title or a comment | refused, until the heading, `time_unit`, `size_unit` or `unit` gives the unit | More words for the search: it can't know every language. Refusing every bare number: the published distributions and most generated lists have no words at all. |
| a short row among spaces | refused | Reading rows that have only the two ends. `1 2` under `from to bw` may lack any of the three. |
| a pair in both orders | refused, until `both_ways` says | Going by the share of mirrored pairs. Any threshold misreads some fabric. |
| a column that is not used | a warning that names it | A list of harmless names, such as `port` and `note`. A note may say "not yet laid". |
| a column of counts | read | Only the warning. The fabric would still be wrong. |
| `1,234` | read if another number of the table shows the mark, as `1,048,576` does | Taking it for thousands in any column of bytes: `4,000` is also a whole number with three decimals. |

**The cost** is that some files which were read rightly are refused: `# a test` above `0,0,1,4096`, a distribution under `KB,CDF`, and a row among spaces that leaves off its last cells. Each refusal names a one-line fix.

At first the marks of all cells counted as evidence, so a switch called `10.10.10.100` would have made `1.500` µs a thousand times too long. Only the columns of quantities count now.

## Gzip

`flate2` unpacks any file that begins with gzip's two bytes, in the one place that opens files. Chakra's own tools keep the plain name, so the name can't decide. Whether a trace is too large to hold goes by
what it unpacks to, which is counted up to that limit. A gzip trailer has only the last member's size, modulo 2³².

## A GOAL rank's nics

| option | what became of it |
| --- | --- |
| Split each rank into one for each nic, when the file is compiled | Not built. Ranks share cpus among nics, and a receive may name another nic than its send, or a wildcard. Matching would need the whole file. |
| Run the rank at its first endpoint, and let the others send and receive for it | Chosen. Order and matching stay exact. It costs a notice at each end of a message, since nothing can cross between endpoints in no time. |
| Spread the nics whenever there are enough endpoints | Not chosen. It would move the ranks of scenarios that work today, and their placement would depend on the fabric's size. |

## Notices

A notice took the engine's lookahead, so an unused link of 50 ns halved a schedule of large sends across a link of 50 µs. Each now takes its own idle path: between ranks, to and from a trigger, within an
inference service, and from where a watched packet is lost to its sender.

The main job and `bench/fat-tree-collectives`, which lose packets, keep their results byte for byte. Walking the path does not show in a profile of `examples/inference.toml`,
and takes under 2% of `examples/dragonfly.toml` with 3% of loss on every link.

**A wrong first guess** was to give that delay to all. The notice that a send has started only tells its receiver the order of messages, and a message waits for it. Of two shortest paths with different
latencies it could take the slower, and hold up a message that took the other. So it still goes ahead of any packet, by `tell_ahead`. No figure depends on how far ahead.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Tables

Lists of messages, edge lists, distributions and lists of endpoints are all read in the same way:

```text
Cabling of hall 2
Switch A;Port;Switch B;Speed (Gb/s);Latency (ns);Note
leaf1;49;spine1;400;12,5;"new; see ticket #4"
```

| | what is accepted |
| --- | --- |
| separators | commas, semicolons, tabs or spaces; cells may be in quotes |
| passed over | empty rows, titles above the heading, and comments from `#` on. **Their words are never read.** |
| the heading | is optional, and may follow `# `, as numpy writes it. With one, the columns may come in any order. Case and punctuation don't matter. |
| other columns | are not used, and a warning names them. So a row whose `status` is `down` counts like any other. |
| units | in the heading (`time_ns`, `Size (KiB)`, `bytes`), in each cell (`5us`), or in the scenario |
| numbers | `1000`, `1000.0` and `1e3`; a decimal comma; marks between thousands, as in `1,048,576` and `4 096` |

A file that could mean two things is refused, with its line and a fix:

| what is refused | the fix |
| --- | --- |
| a time or a size that has no unit, in a file that has a title, a comment with words, or a column `unit` | Put the unit in the heading or the scenario. |
| among spaces, a row with fewer cells than the heading has words | Fill every cell and write each name as one word, or use commas. |
| `1,234`, unless another number of the table shows which mark parts thousands. So is `1.234` beside semicolons or decimal commas, and as a number of bytes among tabs. | Take out the marks between thousands. |
| two columns that have the same meaning (but `endpoint` wins over `host`, and likewise the first name of any column that has no unit) | Rename one. |
| a spreadsheet's error, such as `#REF!`, in a cell that is needed | |
| a comment among the rows that names the columns in another order, or with other units | Use one heading. |
| `#1 flow` in a first column of text, or `Leaf #1` at an end of a link, which may be a name or a comment | Put it in quotes. |
| a first row of an edge list, such as `4 3`, that equals the counts of the nodes and links below it | Take it out, or add a heading. |
| a link's bare number beside a column `unit` that has another unit than its heading | Take that column out. |
| rows of two numbers under the one name `endpoint`, since the first may be a label from R or pandas. Under `# endpoint`, only if it counts the rows from 0 or 1. | Name both columns. |

### Distributions of sizes

With `size = { cdf = "sizes.txt" }`, each message's size is drawn from a cumulative distribution:

```
bytes  percent
0      0
1000   60
2e6    100
```

A heading calls the columns `size` or `bytes`, and `cdf`, `share`, `probability` or `percent`. Of three columns without a heading, as in ns-2's files, the middle one is not used, with a warning if it varies.
Shares end at 1 or at 100, and sizes between two rows are equally likely. If the first line is one number (the mean, as in Homa's
files), only the listed sizes occur. A message has at least one byte. A stream's `load` holds, headers included. A distribution can be the
`size` of a stream or of `alltoall` (drawn for each message), and an `rpc`'s `request_size` or `response_size`, but not an allreduce's vector.

Many published distributions count packets. Give those a unit, by which every size is multiplied:

```toml
size = { cdf = "web-search.txt", unit = "1460B" }
```

A heading such as `Size (KB)` or `bytes` gives the unit too. A file with any other words, such as `packets,cdf` or a comment, needs one of the two.
A file that has no `unit` and a median below 100 gets the warning `size_unit`. If it really is in bytes, write `unit = "1B"`.

#### Numbers and names

Only the routers that the file names exist. Routers and endpoints keep the file's numbers: in traffic, faults, `links.slow`, tables, diagnostics, `explain` and the report.
With several planes, each plane's router numbers begin after the highest of the plane before. If the endpoints' numbers have gaps, there is a
warning, and `endpoints = { first, count, stride }` passes over the numbers that are missing.

Servers take the endpoints in the order of their numbers, whatever the gaps. Paths and random numbers go by that order too.
A host that is declared but has no link keeps its number and is left out, with a warning. A server that lacks only some of its hosts so is refused.
A link from a router to itself is left out with a warning.

Those that have names are numbered in the order of their names, with `leaf2` before `leaf10`, and after any that have numbers. The table
[`names`](../docs/results.md#names) lists them. Sentences and the report give both, as in `router 3 (spine1)`. Faults, probes and `links.slow` take either: `routers = ["leaf1", "spine1"]`, or `endpoint = "node01"`.
Traffic selects endpoints by their numbers.

In an edge list, DOT or GraphML, `3`, `r3` and `router 3` are router 3, `e7` and `endpoint 7` are endpoint 7, and any other word is a router's name.
In DOT and GraphML those spellings are different nodes, so a file that has two of them for one number is refused.
If your hosts have names, say how those begin: with `endpoint_prefix = "node"`, exactly the nodes such as `node01` are endpoints.
A file without endpoints gets a warning if half of its nodes have a name and only one link, unless you give `endpoints_per_router`.
A named host that has several links gets an endpoint for each, called `node01/1`, `node01/2` and so on.

#### Edge lists

```
from,to,latency,bandwidth
0,1,500ns,400Gbps     # two routers; naming them again adds a parallel link
1,2
2,e0,25ns             # an endpoint
```

| column | other names |
| --- | --- |
| `from` | `a`, `u`, `source`, `src`, `local`; also with a word such as `switch` or `node`, as in `Switch A` and `node1` |
| `to` | `b`, `z`, `v`, `target`, `destination`, `dst`, `remote`, `peer`; likewise |
| `latency` | `delay`; failing those, `lat`, `prop_delay` or `mean_latency` |
| `bandwidth` | `bw`, `speed`, `rate`, `capacity`; failing those, `cap`, or a name such as `Port Speed`, `Data Rate` or `max_speed` |
| `cables` | `links`, `count`, `quantity`, `qty`; also as in `num_links`. The row stands for so many parallel links, from 0 to 256. |

A bandwidth of `400G` is 400 Gb/s. Under a heading, only its name says that a column has the latency or the bandwidth. Where none does, a column whose name comes
close, such as `rtt_us` or `Negotiated Speed`, is refused.

A list has bare numbers or names for its routers, and not both. A first row whose names no other row has is refused, since it could be a heading or a link.

A list that has any pair in both orders, such as `leaf1,spine1` and `spine1,leaf1`, is refused until `[topology]` says what that means. So is an undirected graph in DOT or GraphML.

| `both_ways` | the two rows are |
| --- | --- |
| `"one-cable"` | the ends of one cable, as in a table of each switch's neighbours. A cable that only one end lists counts too. |
| `"two-cables"` | parallel cables |

#### Other programs' files

| `format` | what is read | what is left out |
| --- | --- | --- |
| `ibnetdiscover` | Its output, or an `ibsim` net file. Each port of an adapter is an endpoint. A node's name is its description, or its id if others share that. A link has the data rate of its width and speed: `4xHDR` is 200 Gb/s. `ibsim`'s masks `w=`, `s=` and `e=` give the best that they allow, and the slower end counts. A switch has all its ports in the inventory, cabled or not. | the aggregation nodes inside switches, and switches that have no cable |
| `ns3` | HPCC's and SimAI's topologies. Nodes that are not switches are endpoints. SimAI's NVSwitches become the [scale-up switches](../docs/jobs.md) of servers, unless `[servers]` has its own. A GPU's port has the bandwidth of all its NVLinks, and twice the latency of the longest. A rate without a unit is in bits a second. | error rates, and links beyond the declared count, each with a warning |
| `dot`, `graphml` | A node is an endpoint if any of its attributes `kind`, `type`, `role` and `function` is `endpoint`, `host`, `server`, `gpu`, `nic` or `compute`. An edge's latency, bandwidth and count of cables are named as in an edge list. In a directed graph, an edge and one back are one link, and those of an endpoint must not disagree. GraphML's nodes go by their `name` or `label` if each has its own and the ids are not numbers. | ports, invisible edges and other attributes |
| `htsim` | The `.topo` file of a fat tree, wired as htsim wires it. Routers are numbered tier by tier from the leaves. | switches' latencies and queues, with a warning: use `[router]` |
| `anynet` | BookSim's, as in `router 0 node 0 node 1 router 1 5`. Latencies are in cycles of `topology.cycle` (default `1ns`), and between routers hold for the direction written. One that neither the file nor `[links]` gives is one cycle. | |

DOT may nest its braces 8 deep, and have 2²² edges, with 256 attributes each. A GraphML file's own entities may stand for 64 MiB, and its DTD is never fetched. Keys of one name must agree on a default that is used.
