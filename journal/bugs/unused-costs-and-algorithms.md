# Host costs and algorithms that did nothing were accepted in silence

**How it showed.** Found by an independent check. A sweep of a dense training job over `ring,bruck,pairwise,direct` gave four equal rows and no warning. So did one of `host.flops`, `host.reduce_rate` or `host.copy_rate` with no job.

**Cause.** A collective fell back to its default without a word, and nothing checked `[host]` against the traffic.

**Fix.** Both are reported as ignored keys, and so is `host.allocation`. The sweeps of the host's keys are refused. That of the algorithms runs, since `ring` applies, and warns of each of the other three.

**Test.** `ignored_keys::so_are_the_costs_and_algorithms_of_work_that_no_entry_does`, in the network suite.

**Cost.** A `--set` of such a key is now refused without `--lenient`. Any job counts as using the costs of collectives, even one that reduces or copies nothing.

**Checked independently.** No key that matters was found to be called ignored, and the shipped scenarios have no new warnings.
