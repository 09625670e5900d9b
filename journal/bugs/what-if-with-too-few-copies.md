# A what-if that was killed at its start went on with too few copies of its checkpoint

**How it showed.** `scripts/faults what-ifs 230` killed a what-if while it gave its hosts the parent's checkpoint, and damaged the one record so far.
Started again, it computed that checkpoint from zero, though the parent still had it. The check was then loosened to allow that.

**Cause.** The checkpoint was copied only if the run had no record at all. One record, even a damaged one, counted as all three copies.

**Fix.** It is also copied if the run's last record is one of the parent's whole checkpoints, no later than `--until`, and fewer hosts have it than are to have a copy (`Parent::is_needed`).

**Test.** `a_what_if_that_was_killed_while_it_copied_its_first_checkpoint_copies_it_again`. The harness's `only_lost_checkpoints_are_recomputed` has no exception any more.

**Cost.** Such a run prints its `branched` line again.

**Checked independently.** With remote hosts it branches once, and it does without a parent that is gone. No later work is overwritten, since that has epochs of its own.
But restarted on more hosts, with an earlier `--until` or a parent that had pruned the checkpoint, it said that it started from zero, and then resumed where it was.
That is mended (`a_what_if_that_has_its_first_checkpoint_does_not_say_that_it_starts_from_an_earlier_one`). A second check found the same where the parent's copy was damaged, so that is now read first.
