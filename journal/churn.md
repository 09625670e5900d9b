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
take two listed machines of three to have committed nothing, and with a guest they had. Now the listed hosts must be enough by themselves, unless there is a store. [An etcd was no reason for an exception](bugs/hosts-handed-over-the-only-copies.md).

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

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Hosts that start

`warpsim host` may be started in any order. The run begins once all hosts are there, or 5 s after the last arrival if a majority is. The rest
join later, but no `commit` line is printed until all have been there. With `--store` or `--etcd`, that wait ends after 40 s. Hosts that find no majority go on by themselves after 30 s, if:

- they can commit in a store or an etcd; or
- the disk of one of them shows that it has taken part before: it has printed `started`, or could not start its workers under the limit on processes.

Otherwise they exit with status 1 after 120 s, and say "only 1 of the 3 hosts could be reached".

Every host prints the run's lines, except that only the leader prints `moving`.

**Hosts that can't commit** go on all the same: those that can't read the run's authority, half of the hosts or fewer if the hosts are that authority, and those that are too few for three copies (two hosts of three, say,
unless there is a `--store`). They take checkpoints, merge with the others when they meet, and publish the result if they get there, since it can only be the same
one. They print no `commit` line, and say why on standard error. Without the authority they print no `resumed` or `recomputing` line either,
since they can't know the last commit. Half of the hosts or fewer wait 10 s for more before they go on. At `--until` they wait 60 s for their commit (5 minutes, if hosts keep coming and going), and then exit with status 1.

### Spares

A *spare* is a member that has no work. An epoch needs the hosts that work, and the few others that keep their copies. The leader *drops* any other member that is lost, as long as the rest are enough to commit, and the epoch goes on. It says `going on without spare host N`.
A spare that comes later is sent the plan, and records checkpoints. It prints lines, votes and has caught up once it has recorded one together with all members.

### Many hosts

A new leader first calls only 16 hosts, its likely rivals. While most of those that answer follow it, it calls four more for each. After the wait for a silent host it calls all.
So several hosts may begin to lead, but they hear of each other before they have each dialled the rest.

Among more than 133 hosts, the leader's heartbeats are too far apart to show a silent host quickly. So each host that the epoch needs also exchanges heartbeats with two *neighbours*.
A host that is silent to one of those for 0.5 s, or keeps the leader waiting for that long, is probed, and is given up unless it answers within 0.5 s. That goes for the leader too.
Any other host sleeps between the leader's heartbeats and its own, and while it waits for its turn to lead. A follower whose link to the leader is closed dials it at once, and a refusal shows that it has died.
Every member records every commit, spares too, so a leader's work for a commit grows with their number.
The leader sends an epoch's plan and its list of processes to 32 hosts, which pass them on.

At any size, a working host is given four times as long while the work gets on, since that shows that it runs.

### The roster

The *roster* is the hosts file as it is now. Only the hosts that it lists have a vote, or begin to lead. A launcher may change it while they run, since it keeps the last commit itself.

- Each roster has a version, which every message and every plan names. A host sends its roster to any host that has an earlier one, so guests and hosts whose logins are lost hear of a change too.
- The leader checks an epoch's copies, racks and majority against the roster, as the epoch begins and at each change. One that falls short makes no further commit.
- Copies go to listed hosts. Guests keep some only if the listed members span too few machines.
- A member that can't use a plan says why, and the epoch fails.

A host that is to leave ends the epoch at a checkpoint. In the next epoch it only serves its files, and it is let go when that has recorded a checkpoint, and the keeper has copied them.
If all hosts that were started by hand are to leave, those that are still there commit once more together, and stop.

### Leaving, and guests

A host that is to leave *hands over*. The run prints `{"type":"moving","reason":"leave","hosts":[…]}`, takes a checkpoint, and goes on from it without that host. The host exits with status 1 once the others have
recorded their next checkpoint, so its disk is then no longer needed. Kept checkpoints are handed over too. If it can't hand over within 60 s, it leaves all the same. A host that is still starting does so as soon as it has started.
A launcher starts a host that has left at a signal again 8 s later, unless its line is gone. If all hosts that were started by hand get SIGTERM, they commit their work, print `preempted`, and exit. One that has yet to begin its work just leaves.

At SIGHUP, hosts keep their numbers, and new lines get the next ones. A line with another rack, or another name for the same address, is the same host. From then on, commits need most of the hosts that are now listed. A new machine that is not up yet is tried until it is, but remove old lines only once enough new ones work. A file that can't be used, as when a new name has no address, is named, and changes nothing. If the file has not been written since it was last read, the signal
means that the terminal has closed: the launcher ends, unless it runs under `nohup`, and its hosts go on. A run that began with one line must be started again to get more.

A host that joins with `--join` is a *guest*. It needs the run's build, scenario and [secret](../docs/cluster.md#the-secret), and takes all other flags from the run. If it is given `--run-name`, `--store`, `--etcd`, `--until` or `--keep-checkpoints`, it joins only a run that has the same.
It works, but has no vote and never leads. Listed hosts keep the copies of its files, so its disk is never needed.
So commits still need most of the listed hosts, on three machines, unless there is a store or an etcd. Its number is above a million, and follows from its address and its folder. It listens on a port from 17000 to 32015,
at the address from which it reaches `node1`. It exits with status 1 if it hears no leader for 120 s. Under a launcher it prints no `commit` or `resumed` line.
A launcher that has the result gives its hosts 3 s more, in which they serve guests. A guest that can't get the files exits without them, and names their hosts in `result_hosts`.

### Who gets the result

The leader writes the result and the tables, and the first three hosts fetch them from it. More hosts do so until 8 MiB has been sent, so in a small run all
have them, and as many more as it takes to have them on three machines in two racks. If one of those hosts has no part in the last epoch, or its copy fails, another stands in for it, and one that can't fetch the files goes on like
[a host that came too late](#who-gets-the-result). A folder that has `result.json` always has all the other files.

You may edit or remove them afterwards, and the run stays finished there. But a copy is handed on only if every byte is as it was published. Otherwise its host names the file, and another host's copy is used.
If a launcher finds no whole copy, the files are computed again; move any changed file that it names, since that is never written over.

Any other host waits until those copies are synced, since it holds the last checkpoint. It then exits with status 0 and no `result.json`. In place of `result`, its `done` line has `result_hosts`, which lists the hosts that have the
files. It says the same if it is started again. A launcher always gets everything.

At `--until`, a host writes `partial.json` only if it can read the whole checkpoint, and says so if it can't.

- A host that starts after all others have finished and left can't learn of it, unless it shares their DIR or has a launcher.
  It computes the rest alone, from the last checkpoint that is whole on its own disk, or [gives up](#hosts-that-start).
