# H14: each block keeps its peak memory (open)

**How it showed.** With 32 jobs one after another, each in another group, two workers took 353 MiB and the sequential run 87.

**Cause.** By reading: a block's small allocations come from its own zone, which never gives memory back to its arena. Each
calendar also keeps up to 2,048 empty pages.

**Fix.** None yet, and none was tried. To return a zone's empty stretches may gain little, since allocations that stay are
scattered among them. A cap on each zone, past which the arena is used, would bound the loss, at some cost in speed.

**Test.** `warpsim/tests/kernel/known_issues.rs`: `workers_add_little_memory_to_a_run_whose_load_moves_on`, which is expected to fail.

**Cost.** None.
