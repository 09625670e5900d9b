# L5: intact disks were ignored under another hosts file

**How it showed.** The run started from zero when a line was removed, addresses changed, one machine became several, or `flock`
was missing. Hosts of the last launch went on unseen.

**Cause.** A host took over only folders that bore its own machine's name or an unlisted number, and only under a lock. It stopped
only the old host of its own number.

**Fix.** The last record of every folder on the disk is a floor. A disk that only one machine has used is taken for this
machine's, whatever that was called. The files of a folder whose number is still listed are linked and not moved, in case the disk
is shared. A missing `flock` is no obstacle. A launched host calls every control socket on its disk, and waits until other
launches' hosts have gone.

**Test.** In the cluster suite's `floors`: `machines_find_their_checkpoints_under_other_numbers_and_addresses`,
`fewer_hosts_find_the_checkpoint_on_a_file_system_without_locks` and `a_launch_with_fewer_lines_stops_every_host_of_the_last`.

**Cost.** A host lists every folder's records as it starts, which is quadratic in a shared DIR. A folder that was linked keeps its
last two checkpoints. A paused host on the machine delays another's start by 3 s.

**Checked independently.** It held through relaunches in other orders, also with the launcher's disk lost. But one folder that could not
be listed, or a file named like one, stopped the launcher and every host on that disk. Such a folder is now passed over, except at a
host's first start under a hosts file with no launcher's record, when it may be the only one that knows the last commit
(`floors::a_folder_that_cannot_be_listed_stops_neither_a_launcher_nor_the_other_hosts`,
`floors::a_file_that_is_named_like_a_hosts_folder_stops_no_run`).
