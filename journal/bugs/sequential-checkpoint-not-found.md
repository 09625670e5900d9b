# A sequential run's checkpoint was found only by host 0

**How it showed.** An independent test of the operator's tools listed its machine second, and the run computed from zero.

**Cause.** A host takes up another number's folder only if that says that it was used on this machine, and `--sequential` left no such note.

**Fix.** It leaves the note that a lone host does.

**Test.** `stops::a_sequential_runs_checkpoint_is_found_though_its_machine_is_not_listed_first`, which fails with 0d4f9f07.

**Cost.** None.
