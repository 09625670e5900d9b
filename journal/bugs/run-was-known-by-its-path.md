# A moved folder never committed in etcd, and a copy committed below its original

**How it showed.** Independent tests of the operator's tools and of admitted bugs. After `mv`, the run said that its etcd was lost. A folder and its copy on one store printed 22 commits below each other's.

**Cause.** The key in etcd and the marks in a store went by the folder's path. Other names were read only as an epoch began, and in etcd only after a first commit under the new name.

**Fix.** Both go by [the run's id](../places.md).

**Test.** `a_moved_folder_commits_and_its_new_name_keeps_the_last_commit`, and the two tests `a_folder_commits_nothing_below_its_copy…`, in `crates/warpsim/tests/cluster`.
