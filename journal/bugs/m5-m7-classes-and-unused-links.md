# Classes lost their priority, and links that no packet took changed results

**Found by** independent tests of the network model. The tests are in `crates/network/tests/network/stalls.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| Under `hpcc` and `rccc`, a higher class got only a fair share. | Telemetry counted all classes, and a receiver granted to all in turn. | Telemetry leaves lower classes out, and grants go to the highest first. |
| An idle endpoint with a fast link changed everybody's default window under `reliable`. | There was one window, for the fastest link. | Each source has its own. The usual path still tests only the smallest, so an endpoint has no more state. |
| Under a routing with waypoints, a long link changed a flood within one Ethernet switch. | Every connection went by the longest path. | One within a switch goes by its own. |
| Recording buffers changed latencies where links and switches take no time. | It sends due packets sooner than a sweep would, which changed their place in an instant. | Over such a link each packet is sent as it starts to leave. |

**A later test of the models** found two faults in the first fixes. Under `rccc`, a higher class that was held up elsewhere took all of a receiver's grants, so a flow now loses its precedence once it is trimmed before the last hop.
And hashing classes from the lowest in use, which made one class for all the same as none, let one late message redraw all paths. That was taken back.

**Left open then,** and since fixed ([classes](classes-changed-what-they-should-not.md), [cut-through](unused-fast-links.md), [waypoints](windows-missed-detours.md)): one class for all traffic draws other paths than none; under cut-through, an unused fast link delays every packet; and under a routing with waypoints, a connection between two switches goes by the longest path.
