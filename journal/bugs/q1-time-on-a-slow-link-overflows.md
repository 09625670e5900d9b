# Q1: the time of a large queue on a slow link overflowed

**How it showed.** At 1 Mb/s, a control queue of more than 33 MiB overflowed `Link::time_for`: a panic with overflow
checks, and without them a queue of some smaller size, which can drop acknowledgements.

**Cause.** That function is exact and quick for packets, which are under 2²⁵ bytes. Three callers gave it whole queues
or round trips.

**Fix.** They use `Bandwidth::time_for`, which has no such limit, and `Link::time_for` asserts its own in debug builds.

**Test.** `ethernet_figures::a_large_control_queue_on_a_slow_link_drops_nothing`, in the network suite.

**Cost.** One division for each control packet that waits for its turn behind data.

**Checked independently.** A queue of 1 GiB at 1 Mb/s held.
