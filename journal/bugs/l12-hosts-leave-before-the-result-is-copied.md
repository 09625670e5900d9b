# L12: hosts left before large tables were copied

**How it showed.** With tables over 8 MiB, all but three hosts printed `done` and exited while the only copy was the leader's. Their
`result_hosts` named hosts that were still fetching. If the leader was lost then, the two that were left began again from zero.

**Cause.** The leader's notice named the hosts that were *to* fetch the files, and every other host left on hearing it. Those were the first three
hosts, too, even if they were on one machine.

**Fix.** A host that is not given the files asks the leader whether it may leave (`cluster/src/publishing/keepers.rs`). It may once hosts on three machines in
two racks have said that their copies are synced, and it names only those. If a copy fails, or gets no further for 20 s, a waiting host makes
one in its place. If the leader is lost and nobody has the files, all go on from the last checkpoint.

**Test.** `hosts_leave_only_once_three_machines_have_large_tables_and_name_none_that_lacks_them`, in the cluster suite.

**Cost.** Such hosts stay until the copies are made. More than three hosts may get the files. There are two new requests between hosts, and
`hosts/N/completion` has another field.

**Checked independently.** While tables were copied, the leader was cut off, paused and restarted, a fetching host was stopped and cut off, and a waiting host was cut off.
Nothing was lost, and no host waited for ever. A waiting host that stays cut off until the others have left computes the run again, as a fetching one does.
