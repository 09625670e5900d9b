# L8: runs on one store deleted each other's checkpoints

**How it showed.** Two runs of one scenario, in two folders, shared a `--store`. Both exited with 0, and no checkpoint was left.

**Cause.** The store was divided by the scenario's fingerprint alone, and a leader pruned all that it saw there.

**Fix.** Each run has its own part of the store, by the name that it has in etcd. Names can collide: hosts started by hand have none,
and two machines may use one path. So each host also notes on its own disk the epochs that it takes part in, and a leader prunes
only those. A run that starts copies another's latest checkpoint, so it still resumes from a store alone, and never depends on
files that another run may prune.

**Test.** `stores::a_run_resumes_from_anothers_checkpoint_and_prunes_only_its_own`, in the cluster suite. `disks::a_shared_store_outlives_every_machine`
bounded all files in the store; it now demands that the lost machines' files stay, and puts the same bound on the new ones.

**Cost.** The store's layout changed, and older stores are not read. `--run-name` now goes with `--store` too. One more sync for each host and
epoch. Taking over another run's checkpoint copies it and its rows through the leader. Up to three checkpoints stay in the store for good when a
leader's disk does not know their epoch, and so does the one that a what-if starts from.

**Checked independently.** Runs that take over each other's checkpoints in turn, and moved and lost folders, held. But a what-if and
`explain` read any user's part of a store, which could be forged. They now read only their user's and the run's owner's:
`a_what_if_starts_from_no_part_of_a_store_but_its_users_and_its_parents_users`.

**The three that stay** were looked at again, and left. Once the disk is lost, the store is file for file what it would be if a run of the same name had stopped on another machine, and were yet to resume from them. Any rule that removes the one removes the other.
