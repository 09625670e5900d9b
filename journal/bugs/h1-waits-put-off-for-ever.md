# H1: hosts that kept pausing stopped a healthy majority for ever

**How it showed.** With one host down and two taking turns to pause, the other four never began, and printed nothing. Seven hosts that shared a
core never finished a recovery.

**Cause.** Every wait of a view change ran from the last arrival, and each return was an arrival. Behind that, the wait for a silent host fell back
to its shortest when a checkpoint was recorded, so the epoch ended before etcd had the commit.

**Fix.** A host arrives once in a view change. Timeouts stretch until a commit is printed, and each commit only halves that. Going through the other waits found four more:
a first host that keeps restarting took the lead each time, and began every wait again; each epoch began the 60 s at `--until` again; a needed
disk that took 5 s over a sync was always quarantined; and with `--checkpoint-every`, epochs shorter than a second took no checkpoint.
Random runs found two in the founding of etcd: one that waited for a slow disk was replaced every 40 s, and each new one had its members on the same restarting hosts.
They also found that hosts which restart every second can end every epoch, so those are left out once timeouts can stretch no further.

**Test.** `crates/recovery/tests/simulation/unrest.rs`, which demands commits while the faults go on.

**Cost.** After a run of failures, and while nothing can be committed, a dead host is noticed later: in 6 s at most, up to 50 hosts. Statuses and heartbeats have more fields.
A run gives up its commit at `--until` after 5 minutes in all.

**Checked independently.** Commits went on while five hosts of seven paused for 3 s in every 4. One wait had no end: a record that hung on a disk that answered probes
stopped all commits. It now counts like a listing that hangs (`a_record_that_is_never_written_does_not_stop_the_commits_of_the_others`).
