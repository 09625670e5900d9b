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

**Checked independently.** It held with added, replaced and wholly other machines. Adding `--etcd` broke it: hosts that had missed
commits announced lower ones. The first commit there now waits for the former machines too
(`floors::a_run_that_moves_to_the_sites_etcd_first_waits_for_half_of_the_former_machines`).

**Dropping `--etcd`** broke it too: four of seven hosts that had missed commits went on by themselves, and printed lower lines. The site's etcd has
no generation, so its hosts were never waited for. A folder now remembers that a hosts file had one, and the next etcd waits until the missing machines
had no room for a commit. So such a run prints no `commit` line while three are missing, and says so; `etcd.json` and a host's status have one more field.
Tests: `floors::a_run_that_leaves_the_sites_etcd_waits_until_the_rest_had_no_room_for_a_commit` in the recovery simulation, and
`site_etcd::a_run_that_is_no_longer_given_it_waits_for_the_machines_that_may_have_committed_there`. The rule misses a run that goes back
to an earlier hosts file, since its hosts still remember their own etcd, and a folder keeps hosts files in the order of their first use. That is open, and
no fix has been tried (`floors::so_does_one_that_goes_back_to_the_hosts_file_that_it_had_before`, expected to fail).

**Still open.** A plain run commits on one machine. It is then given a launcher or `--etcd`, and six machines of which that one is slow
(`floors::a_first_launch_keeps_the_commits_of_a_plain_run_on_a_slow_machine` and `floors::a_first_start_with_the_sites_etcd_keeps_…`, expected to
fail). The five disks, the launcher's folder and the site's etcd are all empty, just as in a new run with one dead machine. No rule can make
the one wait and let the other commit.

**Checked independently** again, that rule broke twice. A change to another, empty `--etcd` took commits back, so a folder now remembers which etcd it was
(`site_etcd::so_does_a_run_that_is_given_another`). So a corrected URL also waits while three machines have never started. And hosts that were all present
waited for ever if three had never started under `--etcd`. Started by hand under the same lines they need every disk anyway, so the rule is left out there
(`site_etcd::all_the_hosts_of_a_run_commit_without_it_though_some_never_started_with_it`). A launcher with no record still takes such disks for replaced ones.

Those two fixes held in a further check, which found a cousin that is **open**: a run that goes back to an earlier `--etcd` waits for nobody, since that etcd
holds a commit (`floors::and_one_that_goes_back_to_a_site_etcd_that_it_had_before`, expected to fail). Waiting whenever that commit is below the hosts' floor has yet to be tried.
