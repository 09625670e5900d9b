# A host that had just restarted joined the epoch of its last incarnation

**How it showed.** In the recovery simulation, with late messages, a host printed `resumed` below a commit of the same epoch.

**Cause.** A new process has heard no message yet, so it obeyed heartbeats that had been on their way to the old one: first a view change,
and then that epoch's plan.

**Fix.** A host starts only a plan that names its own incarnation, and the leader ends an epoch whose member has another.

**Test.** `long_runs::neither_messages_nor_the_value_in_etcd_grow_with_the_number_of_epochs` in the recovery simulation failed without it.

**Cost.** None.

**Checked independently.** The test fails without the fix. By reading, late statuses of the old incarnation only cost a view change.
