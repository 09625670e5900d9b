# W1: correct designs were halted as zero-delay loops

**How it showed.** 4,096 messages created together, training without `host.flops`, 5,000 broadcasts, a chain of Chakra nodes, or
messages behind a rendezvous ended with status 3, "an impossible state".

**Cause.** An event's key has room for 4,095 steps at one time, and streams, jobs and hosts spent one on each item.

**Fix.** Each does all that is due in one event (a stream or a job, up to 2²¹ items). A stream's mean gap is a picosecond at least. A
packet that has crossed 4,000 links in no time takes a picosecond. A NIC's flows are in a tree, since a million took quadratic time in a
list. What remains of the limit, and of those on an LP's sends and plans, is an `Impossible::limit`: status 1 in every engine.

**Test.** `crates/network/tests/network/instants.rs`; `too_many_steps_at_one_instant_are_no_verdict_either` in the cluster suite; and
the random scenarios of `CROWDED_SEEDS`.

**Cost.** Results move where events tie, and the counts of events fall. Two streams that start together at one endpoint now queue one
after the other, and not message by message. A zero-delay loop in a user's model leaves no `diagnostic.json`.

**Checked independently.** Millions of messages at once in the parallel engine, and jobs, calls and schedules on links of no length. One cousin broke:
GOAL ranks with no latency between them that finish each other's rendezvous sends in turn met the limit. Such a chain now takes a picosecond for
each 4,000 (`ranks_with_no_latency_between_them_can_finish_any_number_of_sends_in_turn`). Rings of up to seven such ranks then held, in both engines.
