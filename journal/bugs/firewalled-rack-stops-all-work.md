# One firewalled rack kept a sound majority from doing any work

**How it showed.** Found by an independent check. Eight of 24 hosts dropped incoming connections. An epoch failed every 24 s, and nothing was committed in 272 s.

**Cause.** Each failed epoch showed one sick host, and its quarantine of 40 s ran out before the others were found. Likewise, five crashes on several sick hosts ended the run.

**Fix.** Members report every peer that fails. The leader gathers the reports, and quarantines a vertex cover of all failures since the last checkpoint (`suspects.rs`).
Until a checkpoint, each further failure renews those quarantines. They double, up to 320 s, and end at once if commits need the hosts. Each quarantined host excuses one crash.

**Fixes that failed.** That alone left two ways to go round for ever. Firewalled hosts can't hear each other, so several led, took turns, and each wiped out the other's quarantines:
the followers of a quarantined leader now pass over its rivals. And with every host quarantined, a sick leader kept trying alone: the others are now released.

**Test.** `sick_racks` in the recovery simulation.

**Cost.** A failure that recurs is acted on about 0.5 s later (0.8 s with 100 hosts), and a refused connection no sooner than a silent link. A host that was sick for long may wait 320 s after it is mended, unless commits need it.
Statuses and heartbeats have new fields.

**Checked independently.** Ten random runs of 5 to 9 hosts held, with firewalls, broken links and killed workers, and so did rejecting racks and a rack without `--store`. Commits returned within 2 s of mending.
