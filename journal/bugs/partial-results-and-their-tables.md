# A partial result had the tables of another time, or replaced a later one

**How it showed.** Found by an independent test of the operator's tools. After a crash, `--until` wrote `partial.json` beside older tables. A launcher kept partial tables beside a diagnostic. It was also known that an old launcher could replace a later `partial.json`.

**Cause.** A draft that a crash had left was taken for a live writer, and only the tables gave way to it. Whoever received a verdict had code of its own to make way. Nothing compared two partial results' times.

**Fix.** Every writer takes a `Turn` for its time, and takes earlier ones away. A lock shows whether its writer is alive. `partial.json` and its tables both move through the turn's folder, so a writer that has lost it can change neither, and fails.

**Test.** Those in `publishing/turn.rs`, `a_diagnostic_that_is_copied_leaves_no_partial_tables`, and the last two in `folders/partial_tables.rs`.

**Cost.** A command that finds a later `partial.json` exits with status 1, even if `DIR/hosts` has been removed. Where there are no locks, a dead writer's later turn must be removed by hand, and the message names it.

One lock for the folder was not built, since a paused holder would keep all others from publishing.
