# One machine under several names held all copies of a file

**How it showed.** Found by an independent check. A hosts file listed one machine as `node0`, as `node0.lab` and by its address. Commits were announced with a file on that machine alone, and the loss of its disk made the run compute them again.

**Cause.** Machines are told apart by the text of their names.

**Fix.** `warpsim host` and the launcher look all names up as they read the file, and refuse it with status 2 if two stand for one address. They are not counted as one machine instead, since all hosts must agree on the machines,
and not all need find the same addresses. A file of loopback addresses alone is let through: there one machine stands in for several on purpose.

**Test.** `one_machine_may_not_be_listed_under_two_names`, and `a_machine_that_is_listed_under_two_names_is_refused` in the cluster suite.

**Cost.** One look-up for each machine, at the start. It can't see a machine that is listed by two different addresses, or names that the launcher can't look up.

**Two bugs that this fix caused.** Found by an independent check. With the first of two name servers down, the look-ups took 5 s for each machine, in silence. They are now made together once they are slow, with a notice:
`names_that_are_slow_to_look_up_are_looked_up_together`. And a run could not resume once a dead machine's address had gone to another that was listed. Once the folder has a `job.json`, names are not looked up for this. (At first that held only for an older hosts file, which another check showed to be too little.)
Test:
`a_run_that_has_begun_resumes_though_two_of_its_names_now_stand_for_one_address`. So neither is an old file that is first given to a run which has begun.

**What that missed.** Found by an independent check. Where only the machines could look the names up, and not the launcher, nothing was refused, and two lost disks took a committed checkpoint with them.
Now each host marks its address on its own machine before it listens, and is refused if a host of another name has done so (`aliases.rs`). That needs no look-up of a peer, holds at every start whatever the age of the file,
and can't be misled by the record of a dead machine. A launcher then ends, unless the run has committed: by then a dead machine's name may lead to another.
The tests are `a_host_does_not_listen_beside_one_of_another_name` and `a_new_run_is_refused_if_its_hosts_find_one_machine_under_two_names`, which needs root.
It costs one abstract socket for each host. A machine that is listed by two different addresses is still taken for two: `one_machine_is_noticed_though_it_is_listed_by_two_of_its_addresses` is expected to fail.
A mark without the address would show that too, but would refuse a machine that stands in for several on purpose, with an address for each.
A user of that machine who has once seen a mark could take its name, which at most hides an alias.
