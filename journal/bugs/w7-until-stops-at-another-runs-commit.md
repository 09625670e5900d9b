# W7: `--until` gave the figures of another run's later time

**How it showed.** In a new folder, `--until 50us` exited with 0 and the figures of 300 µs, if an earlier run had used the same `--store` or
the same key in the site's etcd. `--sequential --until` in a used folder printed a lower commit, and overwrote `partial.json`.

**Cause.** A run that is past `--until` stops at its last commit, and any commit in the store or in etcd counted as its own.
The sequential run never looked at its folder's records.

**Fix.** Another run's part of a store is no floor, and is copied only up to `--until` (see L8). If the run's own name, in the store or
in the site's etcd, is past `--until` and no host or launcher knows of a commit that late, the leader refuses with exit 2 before it
starts an epoch. A sequential run goes on to its folder's last commit, like a parallel one, and says so.

**Test.** In the cluster suite: `stores::another_runs_later_commit_is_no_floor`, `a_new_folder_is_refused_if_its_name_in_the_store_is_past_its_until`,
`a_sequential_run_goes_no_lower_than_its_folders_last_commit`, and `site_etcd::a_new_folder_is_refused_if_its_key_is_past_its_until`.

**Cost.** A new ending in the protocol. A run that has lost every disk, and is given an `--until` before its last commit, is refused too.

**Checked independently.** A moved folder with an earlier `--until`, and a run that goes on without its store. Both stopped at their
own commits.
