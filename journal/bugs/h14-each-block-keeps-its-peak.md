# H14: each block kept its peak memory

**How it showed.** With 32 jobs one after another, each in another group, two workers took 353 MiB and the sequential run 87.

**Cause.** A block's small allocations come from its own zone, which never gives memory back to its arena. Each calendar also
kept up to 2,048 empty pages, and the room of its longest list.

**Fix.** Each zone counts the bytes in use. One that must grow while its arena's zones have more than 2 MiB and a quarter of
that unused is closed, and what does not fit in it comes from the arena, which all blocks share. After each turn, a calendar keeps
only the room that its last two turns would need. The two workers now take 89 MiB.

**Test.** `warpsim/tests/kernel/moving_load.rs`: `workers_add_little_memory_to_a_run_whose_load_moves_on`.

**Cost.** An addition in each allocation. Once the load has moved on, a block's memory is more scattered, and misses the TLB more often.
Zones that all peaked together still keep that room, for their own blocks alone.

**Checked independently.** By its script, and by reading the allocator's counts, its order of locks and `realloc` in a full zone. Nothing broke.
