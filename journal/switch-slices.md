# Blocks smaller than a leaf: a design, not built

**The problem.** A leaf and its endpoints are one segment. In the gradient rings of `step-16k` only about 42 leaves are busy at once, so 32 workers need two turns for 1.3 turns of work. And a spine is one LP, so
packets between two leaves of one host leave that host whenever their spine lies elsewhere. Nothing below was measured.

## What is there already

With private queues and a hashed route, an Ethernet port depends on nothing else in its switch. Its random numbers are hashed from the port and the time, the keys of its frames follow from the port that they come to, and
[sweeps](ethernet-sweeps.md) change no result however the ports are grouped. A tree's route is a `Fork` of 32 bytes and a hash, which anybody can work out.

## The design

A switch is several LPs, its *slices*, each with a run of its output ports. The sender works out the route at the next switch, and sends the frame to the slice that has that output. Routing moves one hop earlier and is still done once,
if the output is carried in the bits of the waypoint, which a direct frame does not use.

| slice | lies next to | so that |
| --- | --- | --- |
| eight down ports of a leaf | their eight endpoints, in one segment | downlinks stay inside a segment, and only a ring's frames between two such groups cross a seam |
| a leaf's up ports | that leaf's other slices | a whole leaf can still be one block, as long windows need |
| the down ports that lead to one leaf, of **all** its spines | that leaf | a frame crosses one seam from leaf to leaf. One LP for each spine and leaf would be 131,072 more LPs at full size, each with a sweep of its own. |

The last row makes a slice the ports that *lead to* one place, and not part of one switch. A frame's key then needs a port that is unique among all of that slice's inputs, which are 64 × 128 at full size, where the narrow lane has ten bits.
So either a slice takes eight spines, or the lane's address gives three bits of its time to the port.

What else has to change:

- **Lookahead.** A seam inside a leaf is crossed by an endpoint's frames (550 ns in these steps) and by manifests (500 ns), where seams now have 700 ns. Cutting there costs up to 1.4 times the rounds, against a gain of at most 1.5 in balance.
  It pays only while a round's barrier is cheap beside its work, so the partition must be free not to cut.
- **Dead links.** The sender does not know which of the next switch's ports are dead. The slice that has the dead port must pass the frame to another slice, which takes no time in the model. Instead, the sender can read the verdicts that
  `Hello::foresee` already works out for detours. A greeting goes to the slice that has its port.
- **Ties.** Frames of one picosecond go by their input ports and the time, so they keep their order in any slicing of one switch. Digests name LPs, and would change.
- **Names.** `Placement::node`, faults, the table of links and `explain` all take a link's end to be an LP and a port. They need a router and a port. This is most of the work.
- PFC, shared buffers and rules that read loads or keep state couple the ports. Such a switch stays one slice.

## The alternative

The engine could give the second stage of one block's quantum to several workers, since no endpoint affects another within it. That needs no change to the model and keeps the lookahead, but takes a barrier in each quantum, and does nothing for
traffic between hosts.
