# A leader that was heard, but heard too few, stopped all commits

**How it showed.** In the recovery simulation, a leader whose heartbeats got out while nothing got in kept its followers for ever. So did one of six hosts
that was cut off from three others, both ways: two hosts heard two leaders, and stayed with the one that had too few. Real hosts did that too.

**Cause.** A host followed the leader with the latest term for as long as it heard it, whatever that leader could hear.

**Fix.** Hosts answer the heartbeats of every leader, and each leader says whether those that answer are enough to commit (`reach.rs`). One that has had too few
for 2 s is left by the hosts that it does not hear, and by all once another has had enough for as long. In a minority no leader has enough, and nothing changes.

**Test.** `one_way.rs`, in the recovery simulation, which demands commits while the fault lasts. Its random runs cut any of the leader's links, either way.
On real hosts: `commits_go_on_without_a_leader_that_is_cut_off_from_half_of_the_hosts`.

**Cost.** A new message, and two more fields in a heartbeat. While several hosts lead, each heartbeat gets an answer. Commits stop for some seconds, which stretch with the other timeouts.

**Checked independently.** It held in the simulation on new seeds, and with any links cut one way, spares, power cuts and killed workers. So it did on six real hosts
whose leader was deaf, and then mute, to half of them, and on two.
One of 6,000 new seeds showed [another bug](founders-never-together.md).
