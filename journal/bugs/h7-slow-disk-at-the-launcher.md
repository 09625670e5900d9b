# H7: the result never arrived if the launcher's disk was slow

**How it showed.** When a table took 45 s to sync at the launcher, it killed the host's `ssh`, threw the download away and began again, for ever.

**Cause.** Tables are written on the thread that reads the host's output, and 40 s without a read counted as the host's silence. The host, for its part, left a launcher that read nothing for 120 s.

**Fix.** Time in a write is counted apart from silence. Meanwhile the launcher sends the host a `wait` line each second, and the host stays.

**Test.** `a_wait_for_the_launchers_disk_is_not_the_hosts_silence_and_the_host_is_told_of_it`.

**Cost.** The launcher's protocol has a new line. Hosts stay for as long as the launcher's disk hangs, unless the launcher is stopped.

**Checked independently.** The fix was read, and the case that showed the bug was run again. Nothing broke.
