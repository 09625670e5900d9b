# N5: GOAL sends inside a server ran at the fabric's rate

**How it showed.** Seven sends through a scale-up switch took 4,898 µs, where its port needs 156.

**Cause.** Every send held its `nic` for the time that the fabric's link would need.

**Fix.** A send that stays in its server holds the scale-up port, for that port's time. It neither waits for a `nic` nor holds one up.

**Test.** `a_schedules_sends_inside_a_server_wait_only_for_its_switch` in `crates/network/tests/network/servers.rs`.

**Cost.** Schedules on servers with a scale-up switch finish sooner. Nothing else moves.

**Checked independently.** The script, and schedules through a scale-up switch of no latency, which showed a cousin of W1. This fix held.
