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
