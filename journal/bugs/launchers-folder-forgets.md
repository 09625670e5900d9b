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

**`--take-over` was then needed twice,** if the launch that had it only repeated the commit that such a folder remembers, or if the next run had no `--hosts`.
Forgetting on equal times would have let commits go back where the other authority came later. So each authority now has a generation, one more than any that its leader has heard of, and that breaks the tie.
It replaces the rule by which a repeated commit cleared only its own folder. Every launcher now keeps the time and generation of its first commit.
Tests: `former_machines::a_launchers_take_over_…` (three), and `a_store_that_is_given_again_at_the_same_commit_is_missed_again`. Cost: `authority.json` and the heartbeats have new fields.
