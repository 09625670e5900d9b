# Hosts disagreed about who was in the run, and it hung

**How it showed.** An independent test of the launcher found five cases. A guest never began a plan with a host that was added at SIGHUP, or shut that host out. A launch with the first hosts file hung after an edit. A host that was removed while its login was lost went on to lead unseen. Guests beside listed hosts made the leader refuse its own plan.

**Cause.** A host heard of an edit only through its own login. A member that found a plan ill-formed said nothing, and the leader waited for ever.

**Fix.** One [versioned roster](../roster.md), which hosts pass on. A member says why it refuses a plan, and one that does not begin for 30 s is quarantined. Spares give cores only to listed hosts, and guests give none. The bound on a plan's workers is gone, since honest hosts could exceed it.

**Test.** `rosters::a_guest_works_with_a_machine_that_is_listed_after_it_has_joined` and `a_launch_with_the_first_hosts_file_…` in the cluster suite fail with 0d4f9f07. The simulation has `rosters.rs`.

**Cost.** Two numbers more in each message, and the sender's line in each hello.

**A first fix fell short.** It left it to a removed host to call the others. Seed 1153 of the simulation's new random test removed all hosts while their logins were lost, and they kept a store's commits to themselves. Now a leader probes removed hosts until they have the roster or are not running.
