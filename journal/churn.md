# A thousand machines that come and go

**The problem.** Every answer was right with 1,000 hosts, but any loss ended the epoch, even a spare's. In the seeded simulation a frozen host cost 7.7 s to the next commit, a frozen leader 8.7 s,
and a new host waited 400 s for work. No machine could join or leave. [The protocol's page](../docs/recovery.md) has the design. Times of real processes below are from one run each, on a heavily loaded machine.

## Spares

Spares used to keep their share of the copies, so an epoch needed them all. Moving a replica within an epoch was weighed, and not built: it would take a second way to repair files. Instead the hosts that work keep the copies,
as they do in a run without spares. What that costs them was not measured.

| 256 hosts, of which 8 work; a spare is killed every 2.5 s, for 25 s | new epochs | checkpoints | commits |
| --- | --- | --- | --- |
| 0.1.0 | | 30 | 0 |
| with [one authority](run-ids.md) | one for each loss | 31 | 27 |
| now | 0 | 13 | 12, counted from the second second on |

In the simulation every checkpoint is committed.

**A spare that returns** could have been left outside until the next epoch, as before. But that epoch now never comes, so the hosts that have caught up would dwindle to a minority. Counting it as soon as it has the plan is unsound:
a leader that was paused could swap a member that has committed elsewhere for a spare with an empty disk, before it had missed the member. So the spare must first record a checkpoint together with all who count.

**Found by the random tests:** a launched spare that woke from a pause said `resumed`, long after its epoch had committed without it. A launcher never showed that line, and followers no longer make it.

## Finding a silent host

| option | why, or why not |
| --- | --- |
| quick heartbeats at any size | At 150 µs a message, 1,000 hosts would take three of the leader's cores. |
| quick heartbeats only while the work stalls | It also stalls at each load and each long round, just when the leader has least time. |
| let the event links report silence | They are not read while a host loads, and a host that only keeps copies has none. |
| **two neighbours for each host, and then a probe** | 40 messages a second for each host, at any size. A broken link between neighbours costs one probe. |

The leader's lease had to stop growing too, or its successor would wait 6 s. It now lasts 1 s, and the leader asks for it when it has a line to print.
The leader also scanned all members at every message. It now does so every 19 ms at most, with 1,000 hosts.

| simulated, 1,000 hosts started by hand; to the next commit | before | neighbours and leases | and relays |
| --- | --- | --- | --- |
| a working host freezes | 7.7 s | 3.54 s | 2.62 s |
| the leader freezes | 8.7 s | | 2.64 s |
| a spare freezes, while 120 work | | 1.42 s | 1.46 s |
| a rack of 40 of those freezes | | 2.56 s | 2.58 s |
| what the leader sends in one recovery: 200 hosts; 800 | | 2.1 MB; 27 MB | 0.8 MB; 6.0 MB |

One of those seconds is the wait for the first checkpoint. **One term still grows with the square of the hosts:** each commit's record has a byte for each working host, and goes to each member once.
That is 1 MB for each checkpoint with 1,000 hosts. The bytes count each host's pieces of rows, so a run with no pieces now leaves them out. A long list of evictions does likewise when it changes. A leader that freezes before its epoch has begun still costs the whole 6 s.

**A false alarm at the start** showed in a rehearsal with ten hosts that were started together: "it does not answer", after 0.1 s. A refused dial goes on to search the peer's other ports, and the peer
may start and be heard meanwhile. A test shows that it was then reported as gone. That report is now dropped. The alarm was seen once, so this is its likely cause, and not a proven one.

A newcomer's wait was the time in which it would have earned what an epoch costs all the others. That is right for one host of a thousand, but users expect a machine to be used. The wait is now 5 s at most,
or five times what the epoch took to start, so a large model spends no more than a fifth of its time in starting for newcomers.

## Joining and leaving

| question | chosen | the other way, and why not |
| --- | --- | --- |
| What does SIGHUP do? | The launcher sends running hosts the new list. | Stopping all and launching again takes a thousand logins for one new machine, and a third list to hand files over. |
| And if the file is untouched? | The launcher ends, as before. | SIGHUP is also how a closed terminal ends it, and the next launcher then attaches. |
| Who numbers a guest? | Nobody: it hashes its address and its folder. | Two leaders could give out one number twice. With hashes, two of 1,000 guests collide in one run of 4,000. |
| May a guest lead? | No. | Under a launcher, nobody would record or print its commits. |
| When is a host let go? | At the first checkpoint of an epoch without it. | Pushing its files to others would be a second way to repair them. |

**A wrong guess:** a guest may make up the three machines of a commit, as long as it has no vote. Seed 140 of the random test took a commit back with one lost disk. Hosts that read the authority
take two listed machines of three to have committed nothing, and with a guest they had. Now the listed hosts must be enough by themselves, unless there is a store or an etcd.

**Found by an independent check:** replacing every line at once computed committed work again, in 14 swaps of 30. The newcomers were all the listed hosts, so their leader waited for nobody, and planned
about 0.1 s before the leaving hosts had found it. In the simulation the old hosts had always been heard at once. Now a leader that has been in no epoch, and lacks part of the last commit, waits up to 5 s
for hosts whose lines were removed. It goes on as soon as the checkpoint is whole, so only a run whose files are really gone pays the 5 s.
With real processes and 20 ms on each message, 36 swaps printed `recomputing` 18 times before that rule, and 33 swaps never did with it.

A run that is stopped, and launched again on 4 of its 16 machines, lacks part of its checkpoint, and so computes it again from zero. The launcher could log in to the former machines, but their lines were removed for a reason.

## Where a recovery's seconds go

A million endpoints on eight hosts with one core each, in a build with less optimisation. Each host's checkpoint file has 48 MB. One host was killed, and another was profiled.

| step | wall time | processor time on one host |
| --- | --- | --- |
| noticing, listing the disks and planning | 0.01 s | |
| fetching and unpacking shards (241 MB cross the network in all), and starting the worker | 1.1 s | about 0.7 s |
| building LPs from the shards, and the first round, before whose end no progress shows | 1.4 to 2.9 s | about 0.9 s |

A round takes about 0.6 s at this size, and is work that counts. The profile is flat: its largest item is the kernel's zeroing of new pages, at 11%. So the protocol has nothing left to give,
and the rest goes only if survivors keep their LPs in memory, under a partition that changes little.
