# H9: the launcher ran out of files at 337 hosts

**How it showed.** Under the usual soft limit of 1,024 open files, a launch of 400 hosts exited with status 2. `--workers 1024` on one machine failed likewise.

**Cause.** Only a host with peers raised its soft limit. A launcher holds three pipes for each host.

**Fix.** Every command raises the soft limit to the hard one, once, in `warpsim::main`.

**Test.** `the_soft_limit_of_open_files_does_not_limit_the_hosts_or_the_workers`.

**Cost.** Launch commands inherit the raised limit. The hard limit must still allow three files for each host.

**Checked independently.** The fix was read, and the case that showed the bug was run again. Nothing broke.
