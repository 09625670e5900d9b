# A very small model's memory grew in steps of 2 MiB

**Found by** a test of long runs, which [left it open](memory-grows-with-the-time-series.md).

**How it showed.** A worker that needed a few more bytes took 2 MiB more, which was over a tenth of a small model's memory.

**Cause.** From its second granule on, an arena took each as a huge page, and that is all in memory at once.

**Fix.** Up to 32 MiB, a granule stays on small pages until the arena has outgrown it.

**Test.** `an_arena_never_grows_by_a_tenth_at_once`, in `crates/runtime/src/shared/arena.rs`. With the fix undone, its arena grew from 2 MiB to 4 at once.

**Measured,** with a debug build. `failing-link.toml` ran for 2.4 billion events on three workers. They had 5.5 MiB after 30 s and 5.7 MiB after five minutes; the host went from 4.4 to 4.8 MiB, and was once seen at 5.3.
Fifteen generated networks, with up to ten times their usual traffic, kept within twice `--memory` under `auto` and `unbounded`.

**Cost.** Such a granule is faulted in page by page, and then copied into a huge page. The last one stays on small pages. It was not timed.
