# A kept checkpoint had no record in the store

**How it showed.** Found by an independent check. The leader was killed once only a follower had recorded a checkpoint. The run resumed from it, but what-ifs passed it over.

**Cause.** Only the leader writes the store's record, and the next one did so only if its own disk lacked it too.

**Fix.** In a run that keeps its checkpoints, the leader of each epoch gives the store the record of the one that it starts from, if that is missing.

**Test.** `stores::a_kept_checkpoint_that_only_a_disk_has_recorded_gets_its_record_in_the_store`.

**Cost.** One more listing of the store at the start of each such epoch. In other runs the store gets no record of that checkpoint, and catches up at the next commit.
