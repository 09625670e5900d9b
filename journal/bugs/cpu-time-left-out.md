# `cpu_s` was too low on several hosts

**How it showed.** With `--hosts` it was 4 to 9% below what the kernel had counted, in runs of 13 to 58 s of processor time, and further below in shorter ones.

**Cause.** A host added up its workers, itself and the children that it had reaped. That left out its etcd member, which still runs at the end; every host that had no work,
since those send no result; the launcher; and the leader's writing of the tables.

**Fix.** A host adds its running member's time, which moves to that of its past children once the member is reaped. Each status says what its host has used, and the leader adds that for
every process that sends no result. The launcher tells its hosts what it used before starting them. The process that writes `run.json` adds its own time last.

**Test.** `processor_time::cpu_s_counts_the_launcher_and_each_etcd_member_once` in the cluster suite has those spin for a fixed processor time, kills a member, and holds `cpu_s` against the kernel's total from both sides.
`recoveries::the_leader_counts_the_processor_time_of_spares_and_of_lost_hosts_once` in the recovery simulation.

**Cost.** A status and a launcher's first line have one more field each. Still left out are what processes use to exit once the file is written, and the launcher's passing on of lines:
together 40 to 65 ms for each host in short runs. So are the workers that are lost with their host, and a site's etcd, which is not the run's.

**Checked independently.** Nothing counted twice with killed or paused leaders, killed hosts and workers, a resumed run or a sweep. But `cpu_s` had the children of a program that had become warpsim by `exec`, as
`cargo run` does after compiling, and this fix had brought that to `--sequential` too. They are now left out. Test: `processor_time::cpu_s_leaves_out_the_children_of_a_program_that_has_become_warpsim`.

**A leader that is killed** had told nobody what it had used. Its heartbeats now carry that: `a_new_leader_counts_the_processor_time_of_the_one_that_was_killed`. It is still lost if no other host outlives it.
