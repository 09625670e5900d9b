# A host that sat out, and whose disk then hung, kept the run from ending

**How it showed.** Found by an independent check. One of five hosts was relieved for being slow. Later its disk hung. The other four finished the work, and the leader waited to collect the rows for as long as that lasted.

**Cause.** Such a host still holds files, and was asked first. A request for a file had no deadline, since a sick member ends the epoch. But it is no member.

**Fix.** Members are asked first. A host that sits out counts as unreachable after 30 s without a byte, and that doubles each time.

**Test.** `hung_files::the_rows_of_a_relieved_host_are_not_waited_for_once_its_disk_hangs`. The deadline itself, which matters only if no member has a sound copy, has no test.

**Cost.** None.

**Checked independently.** Six runs gave the sequential files, in four of which such a host had the only sound copy. None met the new deadline.
