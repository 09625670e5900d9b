# A move to fewer hosts was announced and then forgotten

**Found by.** `a_run_with_thin_rounds_moves_to_one_host_…`, which [failed once](t-flaky-tests.md#a-move-to-one-host). The epoch after `moving … working=1` had workers on several hosts.

**Cause.** The new sharing was part of the epoch until that ended at its checkpoint. A crash, a false suspicion, an eviction or a host's leaving in between dropped it, and a new leader had never heard of it.
The run then had to measure its rounds again. Its result was never at stake. The log of the one failure was not kept, so this is a cause of just that symptom, and not provably its cause.

**Fix.** The leader adopts a sharing as it announces it. Its heartbeats carry the number of hosts that are to work, so a successor keeps to that.

**Test.** `moves::a_move_to_one_host_that_has_been_announced_…` in the recovery's simulation crashes, pauses or removes a follower or the leader right after the line. Before, three hosts worked on in all six cases.

**Not mended.** A successor that has not had the next heartbeat, or has been in no epoch, still decides afresh. A new leader also measures an uneven load again.
