# A restarted host could rejoin the epoch that it had left

**How it showed.** In the simulation of 300 epochs with late messages, a host printed `resumed` below a commit of the same epoch. It has not been seen on real processes.

**Cause.** A late heartbeat from the view change reached the host just after it had restarted. It listed its disk for that epoch, the leader took it for the
member that had yet to start, and sent it the plan.

**Fix.** A host starts only a plan that names its own incarnation, and the leader ends an epoch whose member has another.

**Test.** `neither_messages_nor_the_value_in_etcd_grow_with_the_number_of_epochs`, in the recovery simulation, where it showed.

**Cost.** None.
