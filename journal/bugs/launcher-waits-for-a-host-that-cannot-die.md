# A launcher waited in silence for a host that could not die

**How it showed.** Found by the independent check of the promises. After a second Ctrl-C, with one host's disk frozen, the launcher printed `preempted` and never exited.

**Cause.** It killed the host, which was its own child, and waited for it with no deadline. A process can't end while a call on its disk hangs.

**Fix.** After 2 s more it names the host and leaves.

**Test.** `launcher::a_launcher_names_a_host_that_does_not_die_and_leaves_it`.

**Cost.** None.

**Checked independently.** After one host that could not die, paused ones were named too, since each was killed only in its turn. Now all are killed first. The same wait kept a launcher from exiting after `done`, which an independent check found.
