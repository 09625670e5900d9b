# N8: waypoints were biased where bandwidths differ

**How it showed.** Under `valiant`, a global link that should carry 20% of a router's packets carried 36%, when the
local links were faster than the endpoints'.

**Cause.** A packet that must wait for a faster link arrives at its router a second time, and the rule was asked again
how it should set out. Packets bound for slower links kept their first draw, and the others drew again. UGAL likewise
decided twice.

**Fix.** The packet keeps its waypoint through the wait, and the rule is asked to `depart` only on its first arrival.
Only the port for that leg is chosen afresh.

**Test.** `routing::waypoints_are_uniform_where_bandwidths_differ`, in the network suite.

**Cost.** Runs under `valiant` or `ugal` change if a first router has a link that is faster than the endpoint's, as with
`links.slow`. Others do not.

**Checked independently.** Four mixes of bandwidths, and 12 overloaded runs with and without faults, held.
