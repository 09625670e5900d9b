# `--sequential` took `--store` and `--etcd`, and used neither

**How it showed.** Found by an independent check. A sequential run with both flags printed a commit at 900 µs. DIR was lost, and the parallel run resumed from 300 µs.

**Cause.** A sequential run saves its checkpoints in DIR, and never looked at either flag.

**Fix.** One that would print `commit` lines refuses them, with status 2.

**Test.** `stores::a_sequential_run_announces_no_commit_that_a_store_or_an_etcd_was_to_keep`.

**Cost.** Such commands used to be accepted.

**Checked independently.** At first `--store` was still taken with `--from`, and such a what-if's commits went back in the same way. Now a sequential what-if from a store must run to its end.
