# W13: two planned events could have one key

**How it showed.** Two calls of `plan_numbered` with one number and time passed `--check-handlers`. A parallel run lost one
of the events, and exited with 0.

**Cause.** Nothing checked that an LP used a number only once, and a calendar keeps its far events in a map by key.

**Fix.** `plan_numbered` itself refuses, so every engine halts at the same call with the same diagnostic. In `start` it
looks at the events that have been sent. A handler can't see those of earlier calls, so its number must be above all that
the LP has used. An LP's counters keep the highest.

**Test.** `engine/tests/habits/planning.rs`.

**Cost.** Handlers may no longer use numbers in any order; the built-in models use them only in `start`. A checkpoint has one
more byte for each LP, whose size in memory is the same. No key or digest changes.

**Checked independently.** The script holds. By reading, numbered, counted and sent events can't share a key either.
