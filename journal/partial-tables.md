# Tables at `--until`, and verifying by windows

**The problem.** A step on 16,384 GPUs is 263 billion events, which is hours on one core, so `verify` was of no use there. And a slice of it left no tables to look at.

## Windows

A digest at a window's end shows that its events were right. It does not show that the state is, and a wrong state may first matter in a window that is not replayed. So each LP's saved bytes and pending events
are hashed too. That works because a checkpoint depends only on its time. The bytes of whole files can't be compared, since they follow the partition.
Rows are not compared: pieces are cut where workers happened to spill them, so that would take sorting all rows since time zero, twice a window.

## Tables

| option | verdict |
| --- | --- |
| A folder of another name | Safe by construction, but every script, and Python's `run.links`, would need two paths. |
| `tables` as a link to such a folder | Making a link never replaces a folder, which is just the rule wanted. But no link among a run's files is followed. |
| A lock | A paused holder would keep the result from being published. |
| **The same names, and drafts as signs** | Chosen. Each writer makes its draft and then looks for the other's. |

Two mistakes were caught by older tests. A failed write while sorting rows was taken for "the rows are on other machines", and so hidden. And a folder that had lost `job.json` was refused
because of its own partial tables.

## A launcher whose hosts have their own disks

At first it got no rows, since they can be gigabytes. Now each host sends the pieces that it holds, one at a time, and the launcher keeps the first copy of each in a file with no name.
Every piece so travels up to three times. Sending it once would need the launcher to ask for what a dead host had owed, after the others may have left. The launcher stops the hosts as soon as it has one copy of all.
