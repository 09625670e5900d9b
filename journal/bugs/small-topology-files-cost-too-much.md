# Small topology files took exponential or quadratic time

**Found by** an independent test of large and odd inputs.

**How it showed.** `check` never ended on 1 kB of DOT with 40 nested subgraphs that each had `}` in a label. 4,000 repeated `edge […]` took 870 MiB. An htsim tree of 16 million nodes was
wired before it was refused. 60,000 faults on named routers took 22 s.

**Cause.** The guard on nesting counted bytes, in front of a parser that read each subgraph twice. Defaults were appended to a list that each edge copied. The tree's size was checked by its links alone.
Names were found by a scan.

**Fix.** The parser counts its own depth, and reads nothing twice. Defaults are a shared map of at most 256 keys. The tree goes through the `Size::check` of all topologies first. Names have an index.

**Tests.** `only_braces_outside_strings_and_comments_nest_a_dot_graph`, `a_dot_default_replaces_the_one_before_and_their_number_is_bounded` and `an_htsim_tree_that_is_too_large_is_refused_by_its_counts`,
which failed before. The index changes only a time, so it has no test that fails without it. The case that showed it was run again.

**Cost.** A second copy of the names, in a scenario that uses one.
