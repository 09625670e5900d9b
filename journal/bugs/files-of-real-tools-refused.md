# Files that real tools write were refused

**Found by** independent tests of the readers.

**How it showed.** Status 2 for DOT's `a, b [kind=host]`, a GraphML `DOCTYPE`, `ibnetdiscover`'s own error lines, a loopback cable, AICB's `mode:`, ns-3's bare rates, and NVLinks of two speeds.
A numbered host with two links was told to give `topology.planes`, which led to the same refusal.

**Cause.** The readers had been tested on files from the project's own writers. The DOT library's grammar has no lists of nodes.

**Fix.** Each is read. DOT's grammar is now written with `winnow`, since the other library for it is under the GPL. `roxmltree` bounds what one entity leads to but not how often it is used, so
`check_entities` bounds the product. A host with two links is still refused in ns-3's files, now with the advice that works: finding the planes in such a file would be a feature.

**Tests.** `topology_nodes.rs`, `topology_ratings.rs`, and `a_workload_may_have_the_keys_of_aicbs_other_generators`. All failed before the fix.

**Cost.** A slip such as `3,3` in an edge list gets a warning, where it was refused.
