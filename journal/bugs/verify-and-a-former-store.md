# `verify` passed lost checkpoints if the run had once had a store

**How it showed.** Found by an independent check. A run went on from three hosts with a store to one without, and lost all its checkpoint files. `verify` exited with 0.

**Cause.** Any host's note that it uses a store excused them, however old, and a sequential run left that note.

**Fix.** Only the notes of hosts that recorded the last commit count, and a sequential run that makes that commit removes its own.

**Test.** `verify::a_store_that_a_run_has_left_does_not_excuse_lost_checkpoints`.

**Cost.** None.
