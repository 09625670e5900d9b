# Kinds that another crate can add

**The problem.** Topologies, routing rules and traffic patterns were private traits behind closed enums. The keys of all kinds shared one
struct, a rule could remember nothing, and each kind reached into `Network`, so that most of the crate's files imported each other.
A user had to fork the model to try a topology.

## Where the list of kinds lives

| option | what decided it |
| --- | --- |
| `Network<K>`, generic over a user's enums | Every handler's signature would name `K`. Not built. |
| a list given to each `Network` | The tidiest to read. But `serde` restores an LP with no model at hand, and must find the type of a rule's or a pattern's state. Not built. |
| **one list for the program**, installed at the top of `main` | Hosts and workers start in the same `main`, so they have the same list. `rustls` installs its cryptography like this. |

A saved state begins with one byte, the position of its type in that list. In memory it is a `SmallBox`: 32 bytes lie in the LP itself, which
covers a stream and an RPC, so the main job allocates nothing more. A rule whose state is empty never touches it.

## Keys

Each kind has a struct of its own. `serde`'s tagged enums and `flatten` would have read those, but they buffer the table and lose the place
of an error. So the table is taken as it is written, and the registry then checks each key alone, against the kind that was chosen or else against those that have it.
The schema is merged from the kinds' own, and gets the "For `torus`, `mesh`:" that the command line already went by to warn of keys that don't apply.

It was compared with the old program on 144 generated scenarios, of every topology, rule and pattern, with and without faults, and on 52 of
which most have a fault. Results were byte-identical, and so were the messages, apart from lists of choices and one thing: where a table lacks a key and has another
fault too, the missing key is now named first. The comparison also found an old panic, in the memory estimate of a graph that has no endpoint 0.

## Choosing among ports

A topology used to call back for each port, and each port's load and its random tie-breaker (its *lot*) were both worked out. It now returns a set of bits. A rule draws the
lot first, and if the winner is idle, no other port can beat it, so one port is read in place of dozens. The hash is one to one, so the lowest lot
names its port, and AVX-512 finds that minimum for eight ports at a time where the processor has it.

**The first version gained nothing in instructions** ("Make topologies and routing rules public traits, each kind with keys of its own"). Whole sequential runs under
Cachegrind, which has no AVX-512, in thousands of millions:

| | before | after |
| --- | --- | --- |
| `llama-24k-small` | 23.32 | 23.23 |
| `fugaku-faults-small` | 10.80 | 10.71 |
| `aurora-day-small` | 8.14 | 8.24 |
| a fat tree of radix 32, adaptive | 21.50 | 21.51 |
| an 8×8×8 HyperX, UGAL | 3.63 | 3.66 |
| `corvane-1k` | 5.19 | 5.17 |

Many choices are among one to four ports, where the cost of the set itself outweighed what it saved. And a count of dimensions without branches took more
instructions than the loop that it replaced. "Choose among few ports, and find a sole hop, in fewer instructions" keeps the first 64 ports in a plain word, skips
the lot where there is one port, and looks the first dimension up by the difference of the routers' numbers:

| instructions a call | first version | second |
| --- | --- | --- |
| `sole_hop`: a torus of six dimensions, and of three | 132, 108 | 69, 70 |
| `sole_hop`: HyperX, fat tree, graph | 86, 38, 86 | 46, 20, 74 |
| `next_hops`: dragonfly, fat tree, graph | 184, 103, 94 | 149, 72, 60 |

What AVX-512 and the ports that are not read save in time was not measured by itself.

## The crate outside

The tests build `examples/slim-fly` in the workspace's target folder. Cargo reuses most libraries, but builds warpsim's own crates again for another
workspace. Left unoptimised they take about ten seconds on eight cores, so the test's scenarios are small.
