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
