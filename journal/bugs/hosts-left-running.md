# Hosts that were left running print commits below a later start's

**How it showed.** A lone host with `--store` was stopped by a signal at 1.0 µs. The run went on in another folder, with that store and the same `--run-name`, to 4.9 µs.
Then the first woke, and printed 2.3 µs and 3.3 µs. Five simulated hosts do the same. And in about one simulated history in 1,000, a launched leader that was paused
with etcd's answer on its way announced that commit when it woke, after hosts that were started by hand had printed later ones.

**Cause.** A store stands in for the former machines, so the later start meets none, and they read the store only when an epoch begins.
Launched hosts hold no leases, and a launcher holds its lines only against those in `DIR/launcher`.

**Fix.** None yet, and none has been tried. Neither is a limit that no program can remove.
For the first, a leader could list the store's records before each commit, and begin again if another epoch's is later, as it does with the site's etcd.
That costs a listing for each commit, and two runs whose names only collide would keep [taking each other's checkpoints](l8-runs-delete-each-others-checkpoints.md).
For the second, launched hosts could print under [leases](l17-late-lines.md) too, which would slow their recoveries.

**Test.** Both are expected to fail: `hosts_that_were_all_left_running_heed_a_later_commit_in_their_store` and
`a_launch_that_was_left_running_prints_no_line_below_those_of_hosts_started_by_hand`.

**Cost.** None so far. Each line still agrees with the sequential run.
