# A store that was not mounted stood in for the former machines

**How it showed.** Found by an independent tester of the operator's tools. One machine of five went down, and the others went on with their `--store`. It came back without the mount, and the run
was started on it alone, with the same store and name. It announced commits below the last, though no disk had been lost.

**Cause.** The same store has a record of every commit, so the former machines are not waited for. But a store was known only by its path, and a missing folder is made anew.

**Fix.** A host that sees another machine's checkpoint file in the store leaves a note of the hosts file there. A store stands in only for hosts files of which it has a note, unless the disk has no record yet.

**A fix that failed.** At first each host left the note at its first start. An independent tester had one lack the mount then too, so that its bare mount point got the note.

**Test.** `floors::a_store_that_is_not_mounted_does_not_stand_in_for_the_former_machines_until_it_is`.

**Cost.** A run's part of a store has a folder `hosts-files`. If a resumed run records nothing under one hosts file, the next waits for that one's machines, as with no store.

**What is left.** A bucket is known by its name alone. One that has been emptied, and a store that is put back from a backup of the same hosts file, count as disks that have come back old.
