# A run that was stopped recorded checkpoints far past the one that it named

**How it showed.** Found by an independent check. A run with a store got SIGTERM just after it had resumed, and printed `preempted` at 132 µs. It then resumed from 3,050 µs, and so overshot an `--until` of 232 µs.

**Cause.** A run that is stopping takes checkpoints without a pause. It went on with that for the 1.7 s for which its line was held back.

**Fix.** Once a checkpoint that was asked for since the signal is recorded, the leader asks for no other until 0.5 s after its line, or for 8 s at most.

**Test.** `preemption::a_run_that_is_stopped_just_after_it_has_resumed_from_a_store_records_nothing_past_its_last_line`.

**Cost.** A stop that needs several checkpoints, as during a recovery, takes 0.5 s longer for each. If a line takes over 8 s, or a launcher over 0.5 s to act on it, the next start may still resume from a later checkpoint, as it may after a crash.

**Checked independently.** After [blocked output](signal-with-blocked-output.md), `preempted` could still name an old commit. That is mended there.
