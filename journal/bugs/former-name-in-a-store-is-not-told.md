# A run's former name in a store passed for its authority

**Found by.** An independent test of the operator's tools. A run went from hosts started by hand to a launcher. Two hosts that had missed that were started by hand again, and printed lower commits, with the whole store in sight.

**Cause.** The launcher's default name has another part of the store, with another id. Nothing led from the old part to the new.

**Fix.** A run that goes to or from the empty name adds its former id to its new part. Parts that share an id have one last commit (`storage/other_names.rs`).
Two names that come from paths are not joined, since a copy of a folder must not move its original's last commit.

**Test.** `renamed_runs::a_folder_that_missed_a_change_to_or_from_hosts_started_by_hand_…` in the cluster suite.

**Not mended.** Other parts are read only as a host first leads. Starts under the two names that run at the same time don't see each other's lines.

**It caused a bug.** Every later copy of such a folder was joined too, as an independent test found. Now only the first path takes the empty name's id (`a_copy_leaves_its_originals_last_commit_alone_…`).

**That lost commits.** A second path was not joined even after a move, so hosts started by hand went back on its commits. A reading of the code found it. A folder now remembers whether it came as a copy, and only a copy is left out.
Tests: the last two in `renamed_runs.rs`. A second move that goes to another file system looks like a copy, and is still not joined.

**With an etcd too, nothing was joined,** as an independent test of the operator's tools found: disks remembered only the id in etcd. They now remember the id in the store beside it.
Test: `site_etcd::a_run_with_a_store_too_…`. With an etcd alone, the key that `--take-over` has left behind still leads to no later one.
