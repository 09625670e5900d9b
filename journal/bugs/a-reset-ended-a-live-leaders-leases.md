# A firewall that reset connections ended a live leader's leases

**Who found it.** A reading of the code. The simulation then showed it, in about one seed of 50.

**How it showed.** Among hosts that were started by hand, a leader was paused for a second and cut off, while failures had made leases long. It woke, and printed a line below the next epoch's commit.

**Cause.** A refused connection was taken for proof that the leader was dead, so the others stopped waiting for its lease.

**Fix.** A lease ends only with time, or when its holder has a part in another's plan.

**Test.** `no_leader_that_a_firewall_makes_seem_dead_is_overtaken_as_it_prints`.

**Cost.** If such a leader has really died, the next commit may wait for the rest of its lease: 0.5 s as a rule, and 6 s at most. Work does not wait.
