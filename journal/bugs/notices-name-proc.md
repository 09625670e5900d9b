# Notices that a launcher relayed named a folder by its path in `/proc`

**How it showed.** In a folder that is [held open](s2-links-in-a-foreign-folder.md), a launcher said "/proc/3716/fd/4/hosts/0/etcd.json is damaged".

**Cause.** Only the process that holds a folder knows its name. The notices of a host's start, and the reasons for an epoch's failure, left that process as they were.

**Fix.** Every notice gets its names where the host shows it, and every failure where it is told to the protocol or sent to another host.

**Test.** `other_users::the_notices_of_launched_hosts_name_a_colleagues_project_folder`, in the folders suite. It covers notices, and not failures.

**Cost.** None.
