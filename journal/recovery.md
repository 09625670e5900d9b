# Recovery: anyone may compute, and only a quorum may announce

This is the first design. [Another has replaced it](one-authority.md).

**The problem.** A run must survive any failure, and recover in a second or two on 100 machines. A message costs about
150 µs of CPU, so the leader can afford a few hundred a second.

**What makes it small.** A checkpoint is a pure function of the scenario and a time. So a split cluster can't compute two answers, and
the only thing to protect is that announced times never go back. That is a maximum over a majority, not an agreement on a sequence.

These were weighed on paper, and only the chosen ones were built.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| where are the checkpoint files? | each view change lists the disks | A manifest of holders is wrong as soon as a disk is wiped, swapped or renumbered, so it needs the listing anyway. By estimate it is also 40 kB to each of 800 hosts at every commit. |
| what do messages say? | the sender's whole state, repeated as its heartbeat | Requests and replies need a retry rule each, and a link that loses nothing. |
| who leads? | every host, until it meets a stronger one: a majority first, then the lowest index | With the lowest index alone, a host 0 that keeps crashing unseats a working leader each time. |
| what do survivors do that are no majority? | go on after ten seconds, without announcing | If they wait, one survivor of two never finishes, and a host that wakes after the end never exits. |
| when does a returning host get a share? | at a checkpoint, taken for the purpose | At once, and a host that comes and goes stops all progress. |
| heartbeats | a star, slower as hosts are added: 400 a second each way at most | A tree would notice a silent host among 800 sooner than 6.6 s, but must be repaired at the very failures it is there to find. |

A host that has restarted does not count towards a quorum until it has been in one, because an old disk looks like a good one. The price: with
one of three hosts gone for good, restarting a second ends the announcements, though not the run.

A node's clock advances by one heartbeat at most for each input, so a host that was paused does not take its own pause for the silence of others.

## Measured

corvane-19k, `--hosts 100 --workers 100 --optimism none`, on one 32-core machine whose load average was about 165 from other work. One run; the time
from the fault to the next `resumed` line:

| fault | seconds |
| --- | --- |
| a worker killed | 0.47 |
| a follower killed | 0.48 |
| the leader killed | 0.66 |
| a follower stopped | 1.72 |
| the leader stopped | 1.82 |

With `--hosts 100 --workers 800` the scenario gave the sequential result and tables, with no false alarm, in 103 s on the same shared machine.
800 hosts do not fit there: at a load average of 1,000 they starved each other into one recovery after another, and made their first commit after three minutes.

## What was wrong

- **The checkpoint interval began again with each epoch.** A failure every 3 s and a checkpoint every 5 s then made no progress, ever. The interval
  now runs on through recoveries.
- **One bad machine could end the run,** by failing to start workers five times running, or cost ten seconds at every commit, by a disk that hung. It
  now sits out, like one of two hosts that can't reach each other.
- **The simulated workers, not the protocol, hung on three seeds of 200,000.** They waited for a checkpoint file to be *intact* on three disks, where a real host
  waits for it to be *synced*, and a bit had flipped in between. The model now does what the host does.

To see that the simulation test can fail, two bugs were planted: restarted hosts counted as a quorum, and a minority announced. It caught both.

## Handlers that never return

A worker marks the event in hand in shared memory, and its host reads the mark when the worker dies, or when the mark has not changed over ten seconds of
*processor* time, which a busy or paused machine does not use up. The run then replays without speculation to just past that time.

A second failure there is not yet proof: workers run side by side, so an earlier bug may not have surfaced. The run commits everything before the event, and tries once more.
A speculative runaway therefore costs up to two recoveries, and a real one two before it is named. That was a verdict at first, and is now [exit 1](verdicts.md).
