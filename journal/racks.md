# Racks and static routes with no script

**Problem.** An independent trial of racks of 72 needed three generated files: an edge list for four rails, another for a rail-only fabric, and a list of 64 GPUs of each rack.
And the only static routing was a hash. A shift on a full fat tree took 517 µs under it, where InfiniBand's tables need 168, so adaptive routing looked three times better than it is.

## Routing by destination

| option | why, or why not |
| --- | --- |
| the destination's number mod the ways on | With rails, all of a leaf's endpoints have the same remainder. In three tiers, each middle switch would use one uplink. |
| d-mod-k for the built-in trees only | Real InfiniBand trees come from `ibnetdiscover`, as graphs. |
| tables that balance the paths, as OpenSM's `minhop` | They take routers × endpoints of memory. |
| **a stride and an order of ports for each router** | It is d-mod-k on any tree, from a file too, and deals destinations out evenly elsewhere. The shift takes 174 µs. |

Destinations are counted router by router, and not by their numbers. Ports are ordered by cable and then by neighbour. With parallel cables side by side, two destinations would share each uplink of the next tier.
A dead port's destinations move to the live ones at its own router. No other table changes, as it would once a subnet manager had swept the fabric.

## Rail-only

A 0 in `parents` leaves a tier out. Turning such a Clos into a graph would have reused more code, but costs a table of paths for each router.
The Clos knows its islands instead, and offers no fork, since the fast paths for trees take it that every leaf can be reached.
Where a rail is larger than one switch, it is a pod, so the rails are dealt out over pods and not leaves.

## A part of each server

`per_server` counts from the place of `first`, so that a second entry can have the spare GPUs. A count that would run into the next server is refused.
