# A link's speed or latency was dropped, or taken from the wrong place

**Found by** independent tests of the readers.

**How it showed.** A megabyte took 82 µs where its 10 Gb/s link needs 813, or the other way round, with no warning. `Peak traffic` became a link's speed, and `Port Speed` did not.
`bandwidth_used` replaced `bandwidth`. DOT lost an empty value, a strict graph's second statement, a `key` and a reopened subgraph's defaults. GraphML lost a value after a comment, and `LinkSpeed`
without `LinkSpeedRaw`. A host's edge back lost its values, and `ibsim`'s `w=` and `s=` were not read.

**Cause.** Edge lists went by a cell's looks, and DOT and GraphML by the last attribute that began like a name. Each had its own rule for doubt.

**Fix.** `import/fields.rs` serves all three, by name alone. Two candidates are refused, and so is a name that comes close. Any other field that holds a rate or a time gets a warning, since
nobody but the user knows whether `Throughput` is the link's. DOT is flattened by Graphviz's rules, in `dot/flatten.rs`.

**Not taken.** More filler words for the usual names would have refused `Speed` beside `Max Speed`, which was read rightly. So the longer names count only where no usual one is.
`check` does not list every column as read or left out: the warning names those that could matter.

**Tests.** `topology_ratings.rs`, which gives each case in all three formats. All ten failed before the fix.

**Cost.** A column such as `Throughput`, with units in its cells, is no longer read, and must be renamed.

**Checked independently.** The first fix refused `lat,lon`. A name that is not a usual one now counts only if it has a unit, or its value does.
