# A bandwidth that a graph overrides could be varied without effect

**How it showed.** Found by an independent check. A sweep of `links.bandwidth` over a graph whose file gives every link's bandwidth had three equal runs, and no word of why.

**Cause.** The key can't be left out, so it was never reported as ignored.

**Fix.** A model can report such a key with `Inputs::ignore_required`. To vary it is then an error, and `--set` gets a warning. That is not refused, since it may be all that gives the key.

**Test.** `a_bandwidth_that_a_graph_overrides_on_every_link_is_not_varied`, in `crates/warpsim/tests/queue/studies.rs`.

**Checked independently.** A whole table, as in `--vary "links.bandwidth={endpoint=…},…"`, got past the refusal. An override of a table that holds the key now counts too: `nor_is_it_varied_inside_a_table`.

**Cost.** None. No result changes.
