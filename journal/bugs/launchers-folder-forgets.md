# A launcher's folder forgot its store, and could be restored only once

**How it showed.** An independent test of the operator's tools launched a run with a store from two folders. In the first, a command without `--store` then printed lower commits. And after a second restore of one backup, a run never committed.

**Cause.** Only hosts remembered the run's authority. And a copy named only the id that it came with, which the hosts had forgotten.

**Fix.** The launcher syncs what its hosts note of a store or an etcd before each commit line, and tells the hosts of its next launch. A copy's id keeps the upper half of its original's, so all copies of one folder know each other.

**Test.** `stops::a_launchers_folder_remembers_its_store_though_no_host_shares_it` and `one_backup_of_a_launchers_folder_can_be_restored_twice`, which fail with 0d4f9f07.

**Cost.** One more file in `DIR/launcher`.

**The first fix fell short.** A launcher that attached to running hosts heard no note, as an independent test found. Hosts now replay their last. Test: `stops::a_launcher_that_attaches_is_told_which_store_to_remember`.

**It also caused a bug.** The folder went on naming a store that a run on the launcher's machine had taken over from, as an independent test found. The launcher now allows for the commits that `DIR/hosts` remembers.
Test: `stops::a_launcher_forgets_a_store_…`.

**And it left out `DIR/hosts`.** A launch on other machines, from the folder of a host that had been started by hand, resumed from that folder and never heard of that host's peers. An independent test saw commits go back.
The launcher now passes on all that those folders remember, but for runs that its own last commit has ended. Test: `former_machines::a_launch_from_the_folder_of_a_host_…`.

**Open.** If a launch with `--take-over` only repeats the commit that such a folder remembers, the next needs the flag again (`a_launchers_take_over_at_the_last_commit_is_used_up`). So does a later run without `--hosts`.
Forgetting on equal times would let commits go back where the other authority came later, which is worse.
