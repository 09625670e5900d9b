# Another name or a rack on a line lost the checkpoint

**How it showed.** Independent tests of the launcher and of the operator's tools made such an edit, with SIGHUP. Commits stopped for a minute, and the run began again from zero.

**Cause.** The line was taken for another host. That waited for the old one's port or address, and the old one for somebody to hand over to.

**Fix.** A host is known by its machine and its port. A new name for the address of a name that has gone is that machine. A host also takes up the folder of a removed host on its machine.

**Test.** `rosters::hosts_whose_lines_get_another_name_and_a_rack_stay_as_they_are` in the cluster suite, which fails with 0d4f9f07.

**Cost.** The launcher looks up the names that have come and gone. If it can't look up any of the hosts' names, it still takes a new name for a new machine.
