# `idle_latency_ps` ignored connections in several planes

**Found by** an independent test of tables.

**How it showed.** A lone message with four connections in four planes had a slowdown of 0.26.

**Cause.** A message was spread over the planes only if its packets were sprayed.

**Fix.** Its parts take the planes in turn, as the NIC's do. `explain` shares the function.

**Test.** `a_lone_message_whose_connections_take_several_planes_has_no_slowdown`.

**Cost.** None.
