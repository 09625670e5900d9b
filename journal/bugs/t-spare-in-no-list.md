# T: a spare that had been silent was in no list of `run.json`

**How it showed.** The cluster suite's test of spares failed now and then on a busy machine: a host was in neither `spare_hosts` nor `relieved_hosts`.

**Cause.** A spare that falls silent is dropped from the epoch. When it returns it is not admitted, since enough hosts work, though it would stand in
for any that fails. `run.json` listed only the last epoch's members.

**Fix.** The leader also lists the hosts that follow it and are no members: as relieved if they are left out, and otherwise as spares.

**Test.** `a_spare_that_was_silent_for_a_moment_is_still_counted_as_one`, in the recovery simulation. The cluster test now waits for eight hosts to work, and
checks that there are never more. It demands the exact lists unless a host has dropped out of an epoch, since that one may be silent at the very end.

**Cost.** None.

**Checked independently.** It broke at `--until`, where the leader has finished, and has no followers, before `run.json` is written. It now remembers
those that it had. Test: `processor_time_is_counted_once_when_the_run_stops_at_until`.

**Checked independently.** That held with ten launched hosts, of whose two spares one was stopped for 2 s.
