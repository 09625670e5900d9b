# Two tests lost a host for good before etcd had replaced a member

A run no longer has an etcd of its own: [a run's id](../run-ids.md) has replaced that design.

**How it showed.** Found by the project's own tests. On a loaded machine, `a_host_that_dies_is_started_again` now and then got no commit after its last fault. The run said that a new etcd "takes the disks of 4 hosts".

**Cause.** The test was wrong. Four hosts have three voters. It killed a voter's host, waited for a commit, and then paused another's for good. A commit needs only two voters,
so it does not show that the third has been replaced. If it has not, most members are lost, and a new etcd [takes all four hosts](../../docs/recovery.md).
Three would not be safe: they may share only two folders with the majority that recorded a commit, and the test wipes two.
A replacement has not become slower. It took 0.9 s in the median of ten tries, both before and after the changes for hung members and stand-ins.

**Fix.** Before its last fault, the test waits until all hosts name the same three voters, and those very members run. It thus demands the replacement too. Its faults, limits and other demands are the same.
`a_run_uses_the_cores_of_its_nodes_and_outlives_hosts_and_a_node` waits likewise before it loses its node.

**Test.** With an `etcd` on the path that sleeps for 4 s before it joins a cluster, the first test failed every time without the wait, and passes with it.

**Cost.** None in the program.
