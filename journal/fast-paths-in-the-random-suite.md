# Fast paths in the random suite

**The problem.** The manual credits the random suite with holding every fast path to the reference. A review with breakpoints found that none of its 556 Ethernet runs formed a leaf group, and that 86 sequential runs took lone packets.

## Counting the paths

A debug build notes each path once in each process, in a file that the test names. That works for workers, other hosts and killed runs alike.
Counters in `run.json` were the other way. They would have had to pass from the model through the engine, and would cost every user's run.

Seventy seeds have leaves of 12 to 75 busy NICs, under five pairs of router and transport. Each runs on one host and on several, and half of the runs lose a worker or are killed whole.
The test fails if under two runs take a path under a transport that has it, with stealing, on several hosts, or after a kill. The rarest had about five, and half have over twenty.

The first version counted a run as killed if the test had meant to kill it. All of those had been refused for a missing flag. A run now counts only if it says that it resumed.

No fast path was found to be wrong.

`scripts/weakened-rules fast paths` plants 13 bugs in them. Only one has been tried, "a lane sends beyond its window", and it went unseen at first: an acknowledgement with no mark must cut a window that is far from full,
in the very step in which the lane sends. Some seeds now have a tight Swift, a large window and small bursts, and two of them catch it.

## Lone packets and the reference

| option | outcome |
| --- | --- |
| The reference is built with no lone packets. | Not taken. Its tables and timers would differ from those of other runs, so a checkpoint would depend on who made it. `verify --windows` and `--check-handlers` compare whole states. |
| The reference stores the same seed, but makes the whole connection to send its packet and to take the answer. | Taken. No restated step is in the reference, and the states are the same. |

What both still share is that a seed loses nothing, and the one timer for all lone packets. A run that records its messages has neither. So each random seed that takes lone packets is run that way too, and must have the same figures.

## The plain case of a NIC

Stretches and lanes had two definitions of a steady connection. That of lanes lacked a window and the absence of telemetry. There is now one, `Connection::steady_until`.
When a receiver acknowledges, and how many control packets may pass waiting data, are stated in `NicDesign`, and the general code, stretches and lanes all ask that.
