# Runs that share machines: ports, strangers and secrets

## The problem

Tried as an attacker and as a second user would, 47b31c8 had these holes:

- A host could overwrite any of the user's files on the launcher's machine, since a publication's file names were joined to the folder unchecked.
- `WARPSIM_SECRET=demo` was accepted, and the certificate that any caller is shown lets guesses be tested offline.
- Hosts and etcd listened on all interfaces, and a host named `-Fevil` reached `ssh` as an option.
- Two runs on the same machines met on port 7411. A host that dialled a running stranger exited for good, so one host that outlived its run by a second ended 30 of the next run's 32.

Looking for related holes found one more. A launch of *another* scenario into the same path on a remote machine stopped the host there, before it was itself refused the folder.

## Names are types

`FileName` holds only the files that a run publishes, `TableName` only a `NAME.parquet` that is no path, and `HostName` only what starts with a letter or a digit and has no shell syntax.
Each is checked as it is deserialised, so no code that takes one can forget the check. Refusing `/` and `..` alone would not have been enough: a peer could still have replaced `job.json`, or the design
itself after `--out .`.

## Ports

Hosts that are started by hand have no launcher to hand out ports, and no shared disk to publish them on. Three ways were weighed, and only the last was built.

| way | why not |
| --- | --- |
| Derive the port from the secret and the scenario | A host with a mistyped flag or secret never meets the others, so nobody can tell the user what differs. Collisions still need a fallback. |
| A port-mapping daemon, or the first host on a machine as one | Its failure would reach runs that it is no part of. |
| Take the first free one of 16 ports, and have peers look on all 16 | Chosen. A run that has the machines to itself still uses 7411, and the handshake that finds the peer also names what differs in a stranger. |

A peer's last known port is tried first, and the other 15 together only if that fails. A peer that is down is dialled with every heartbeat, so it is scanned once a second at most.
A port that is silent may be a paused peer's, so a peer counts as "not running" only if every port refuses or shows a stranger.

Two runs with the same scenario, hosts file and secret can't be told apart, since `--out` may differ among the hosts of one run. The second copy of a host finds the first while it looks for a port, says so, and waits.

## A stranger is never a reason to exit

A host used to exit with status 2 if a host that differed from it claimed to have a majority. That ended a mistyped host at once, but it can't be told from a neighbour's run. Now every mismatch is
a warning, and the peer is awaited. The price is that a mistyped host exits only after 120 s, though it says what is wrong at once.

## The address

Debian maps a machine's own name to 127.0.1.1. Listening strictly on what the name resolves to would make such a cluster fail, and listening everywhere was the hole. Such a host listens on
the one address from which it reaches its peers, and says so. This was tried with three network namespaces, each with its own `/etc/hosts`: the run committed through its own etcd.

## Secrets

A secret needs 22 characters, which is 128 bits in base64, and 16 different pairs of neighbouring characters, which a short word repeated lacks. No rule can recognise a long but well-known phrase.
Stretching the key would slow every host's start for the sake of secrets that are typed, and those that warpsim makes itself have 256 random bits.

The tests are in `crates/warpsim/tests/cluster/{neighbours,strangers}.rs`. The five that were added there fail with 47b31c8.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Names and racks

Beside two named racks or more, a machine with no `rack=` may be in any of them, so it never counts as a second rack. Without racks, a file's copies go to hosts that are a third of the list apart.

A machine that is listed by several of its addresses counts once, and the run says so. Hosts are on one machine if they have the same running kernel, host name and network namespace.
Loopback addresses are the exception: each stands in for a machine of its own. `warpsim host` and the launcher look the names up, and refuse a file in which two stand for one address,
unless all are loopback addresses, or the run has begun. In any case, a host is refused if one of another name runs at its address, unless that is a loopback address.
A machine may come back with another address under the same name: its peers look it up again when they can't reach it.
If the name server does not answer as a host starts again, the host waits for it for two minutes.

A host listens only on the address that its name stands for. If that is a loopback address on its own machine alone, as Debian's
`/etc/hosts` often makes it, the host says so and listens on the address from which it reaches its peers.

### Which port a host takes

A host takes the first free one of 16 ports from 7411 up (lines that repeat a name
take turns), and its peers look for it on all of them. Under a launcher only the first is one of those. The other 15 lie between 12000 and 15999 and follow from the run's secret, so any number of runs keep out of each other's way. If all are held, it takes a spare one that is derived from the secret (the first few between 12000 and 15999, and then from 10000 to 32767), and tells its peers.

If the port that a line names is in use, its host says so, listens on a spare one, and moves back as soon as that port is free. Meanwhile it takes part only if its peers can
reach the spare port, so a firewall should leave 12000 to 15999 open. A second copy of the same run (one with the same scenario, hosts file and secret)
says so and waits for the first to end, for two minutes at most.

The hosts of a Slurm job, and those of `--hosts H`, begin at a random port from 17000 to 31999.

### Keeping strangers out

Links are TLS with certificates on both sides, derived from a secret. It is never on a command line.
A link for events makes the same handshake, and is kept through recoveries. The workers then seal its bytes with AES-256-GCM, under keys that come from that handshake and are new in each epoch.
The hosts of `run --hosts H` get a new secret for each launch, which is never written down. A file with a secret is made for its owner only, and refused if it is a link or another user's.
The test of a secret's looks also refuses a few short random ones.

Connections that have not yet shown the secret may hold a quarter of the files that a host may open (`ulimit -n`). Past that, the oldest is dropped.
A host's TLS hello carries a pass that is derived from the secret and can't be replayed. Of other hellos, it answers 20 a second.
Its port has a thread of its own for this, so a flood takes no time from those that carry heartbeats. A host whose peer's port is silent knocks again after 10 ms, and then ever more slowly.

A host that finds a stranger in a peer's place says what differs, and waits for the peer as for any that is not running. The files that hosts send each other, and their launcher, can only have the names that a run publishes.
