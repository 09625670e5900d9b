# A sweep took its own log for the user's

**How it showed.** The write of the first line of a run's `log.txt` was cut short. From then on that run failed in every sweep, until the user moved the file.

**Cause.** The log [is known by that line](l13-users-files-destroyed.md), which was written in place and not synced.

**Fix.** The log appears with its whole first line, synced, or not at all.

**Test.** `folders/failing_writes.rs`: `a_sweep_does_not_take_a_log_that_was_cut_short_for_the_users`.

**Cost.** Two syncs each time that a sweep or a search starts a run.

**Checked independently.** Two processes shared a sweep as before. A user's own `log.txt` was written over if one read of it failed, also before this fix.
That run now fails: `a_log_of_the_users_is_not_written_over_for_a_read_that_fails`.
