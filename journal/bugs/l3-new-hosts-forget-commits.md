# L3: commits started lower after hosts were added or replaced

**How it showed.** With no disk lost, seven new hosts beside three slow ones announced commits from zero. So did five of which
three were new.

**Cause.** New hosts founded an etcd from nothing. A host dropped all that it knew of etcd when the hosts file changed.

**Fix.** By hand, all listed hosts found the etcd (L2). Each folder remembers which line of which hosts file it was for, and that
file's last etcd. Under another file nothing is announced, nor `resumed` printed, until the former machines that are missing could
not have committed by themselves. That holds for a lone host too. A launcher's record, or the same store, stands in for them.

**Test.** `floors::a_commit_holds_under_any_hosts_file_that_has_a_launcher_or_one_of_the_former_machines` in the recovery
simulation; `floors::under_another_hosts_file_commits_wait_for_half_of_the_former_machines` in the cluster suite.

**Cost.** A run that keeps fewer than half of its hosts prints no `commit` line until more are listed or `etcd.json` is removed,
and says so. `etcd.json` has more fields, `etcd.hosts` is gone, and a host's status lists its former hosts files.

**Checked independently.** It held with added, replaced and wholly other machines. It broke when `--etcd` was added, dropped or changed. Each was mended by a rule of its own,
and those missed a run that went back to an earlier hosts file or `--etcd`: the site's etcd had no generation, so nothing said which of two was the later. A launcher with no record
also waited for ever, though every host was there, if three had never started under `--etcd`.

**Second fix.** One rule replaces those. The site's etcd, and a lone host that takes over, get a generation like the run's own, which the former machines sync before anything is announced.
A former hosts file is waited for until an etcd with a higher generation and no lower floor has been agreed on (but see the third fix). While a listed host is missing,
the former machines that answer must themselves have been enough to commit. Under the same lines, all hosts are always enough.

**Its tests.** In the recovery simulation, `floors::so_does_one_that_goes_back_to_the_hosts_file_that_it_had_before`, `floors::and_one_that_goes_back_to_a_site_etcd_that_it_had_before`,
and `histories`, which draws five changes in a row. It now runs the hosts' own code for `etcd.json`. In the cluster suite, `site_etcd::and_one_that_goes_back_to_the_first` and
`site_etcd::so_do_those_of_a_launcher_that_has_no_record`.

**Its cost.** A run that drops or changes `--etcd`, or goes back to one, prints no `commit` line while three of the former machines are missing, and says so. Machines that never started there
count as missing, unless the lines are the same and all hosts answer. With `--etcd`, hosts sync `etcd.json` once more in an epoch. That file and a host's status have other fields.

**Checked independently.** The second fix held in random histories that lose disks (`histories::and_through_…`). It broke, with no disk lost, where a launcher's record had stood in for the former
machines and the run was later started without it. An earlier etcd then seemed to be the later: the site's, if it held a commit that the launcher never heard of; and any that made no commit. It also broke
when only a host whose disk hung had read the launcher's record, which then stood in for the former machines without being anybody's floor.

**Third fix.** Each etcd names those that it takes over from, and retires no other. The site's notes each epoch's number, so that a return to it shows. Its commit retires a former etcd only if this very epoch made it.
A host tells its leader the floor that it has read without waiting for a listing. The tests are in `forks`, in the recovery simulation.

**Its cost.** A machine that remembers an etcd from which none here has taken over makes the run wait for that one's machines, unless a record stands in for them. With `--etcd`, hosts sync `etcd.json` once more in an epoch.
That file, statuses and heartbeats carry the names, of about 32 hosts files at most beside those that the folders remember.

**Checked independently.** The third fix took no commit back in some 2,000 new histories with old disks, nor in some 400 of 45 to 60 changes each. Commits stopped in three ways, each with a notice:

- From the 44th hosts file on, if a machine had been on several lines. Reading its folders forgot names that they needed. Now only writing forgets any.
  Test: `forks::commits_go_on_through_ninety_hosts_files_in_which_machines_change_lines`. Cost: a status may carry the names of each of its machine's folders.
- When a machine comes back that remembers a hosts file which the rest have forgotten. The fourth fix mends that.
- When old disks have made half of the former machines forget a hosts file. They look like other machines, so that wait is the first fix's cost.

Forgetting only when writing was checked in its turn, in the simulation. No commit was taken back in 68 histories of 55 to 84 hosts files. In three of 300, a folder's `etcd.json` levelled off at 350 names or fewer.

**Fourth fix.** Folders forget nothing: neither the names of the etcds that were taken over from, nor the hosts files that they were under. Statuses and heartbeats carry the last few, as before.
All names go with each view change, whose reports and plan are sent in parts, so they reach new machines too. Those sync them once the epoch has committed, since no disk may know a name
without a floor that covers it. The plan also lists the hosts files that seem open, and hosts then say what they know of those. No rule for when to wait has changed.

**Its tests.** In `forks`: `a_machine_that_comes_back_after_sixty_hosts_files_does_not_stop_commits`, `nor_does_one_that_comes_back_among_machines_that_are_all_new`
and `nor_does_one_that_alone_had_heard_of_a_last_etcd`. `messages_do_not_grow_with_the_number_of_hosts_files` holds the bound. With room for one name and one hosts file in a status, `forks` and `histories` passed too.

**Its cost.** `etcd.json` grows by a few hundred bytes with each hosts file, and a view change by some 20 for each host, though no message is longer than one part allows. A host that has learnt names syncs that file once more.

**Checked independently.** The fourth fix held in 1,500 new histories with two launchers and room for one name and one hosts file in a status.

**What is left** besides is a run in which only slow machines know that it has been started in another way. [No program can mend that](l2-three-old-disks.md).
