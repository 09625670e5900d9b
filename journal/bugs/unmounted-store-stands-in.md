# A store that was not mounted stood in for the former machines

**How it showed.** Found by an independent check. One machine of five went down, and the others went on with their `--store`. It came back without the mount, and the run
was started on it alone, with the same store and name. It announced commits below the last, though no disk had been lost.

**Cause.** The same store has a record of every commit, so the former machines are not waited for. But a store was known only by its path, and a missing folder is made anew.

**Fix.** At each start, a host notes its machine and its hosts file in the store. A store stands in only for a hosts file of which two machines have left such notes, or its only one.

**Fixes that failed.** At first one note was enough, and an independent check had a machine leave it in its bare mount point. Then the note came with the first record, which stalled a run that had made none,
and the exception for a disk with no record let another check take a commit back.

**Test.** `floors::a_store_that_is_not_mounted_does_not_stand_in_for_the_former_machines_until_it_is`, and `a_mounted_store_stands_in_for_machines_that_recorded_nothing_in_it`.

**Cost.** A run's part of a store has a folder `hosts-files`. If a store is wiped and its hosts are not started again, the next hosts file waits for their machines, as with no store.

**What is left.** A bucket is known by its name alone. One that has been emptied, and a store that is put back from a backup of the same hosts file, count as disks that have come back old.

**A first start.** A lone host with an empty disk remembers no store, and took a bare mount point for an empty one. It now fails if the store would be made in an empty folder that `/etc/fstab` lists, and that has nothing mounted on it:
`a_first_start_does_not_take_a_bare_mount_point_for_an_empty_store`. A site's mount units of systemd count too: `a_first_start_knows_a_bare_mount_point_by_its_unit_of_systemd`.

No fix is possible for a folder that is mounted by hand (`a_first_start_knows_a_bare_mount_point_that_nothing_lists`). All that the process can see is then the same as after `mkdir` for a new store, where it must run.
A note in the user's home folder was considered. A new machine or container has none, and on an old one it would refuse a store that was emptied on purpose.
