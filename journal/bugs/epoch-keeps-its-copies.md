# Commits were announced with too few copies, racks or votes

**How it showed.** Independent tests of the launcher grew a run at SIGHUP, named its racks, or added guests. Two lost disks or one rack then sent it back to zero, and three hosts of seven committed. With nine guests, Ctrl-C or `--until` alone lost the checkpoint.

**Cause.** An epoch kept the quorum and the replicas that it began with. A guest passed for a rack of its own, and for a lasting place for a copy.

**Fix.** `Quorum::of` checks the majority and every writer's copies against the present roster. It is asked again at each edit, and when two hosts turn out to share a machine. Copies go to listed hosts first. A rack that is not known counts as none, which also goes for a line without `rack=` beside two named racks.

**Test.** In the simulation's `rosters.rs`: `copies_spread_…`, `hosts_that_an_edit_has_made_a_minority_…`, `guests_keep_no_copy_…` and the random test.

**Cost.** A guest's file has four copies, and the listed hosts store three of them. With three listed hosts, each stores the whole checkpoint. Adding more absent machines than there are running ones stops the commits until they come.
