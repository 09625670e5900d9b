# Sweeps on hosts

[A later design](study-machines.md) lets machines join, and keeps checkpoints of their runs elsewhere.

**The problem.** A sweep could use several machines only through a shared folder with locks. Most of a team's machines share none, and some fail.

| option | why not |
| --- | --- |
| a launched run of one host for each point | A login, a secret and ports for each run, and a failed host is waited for where another could take the run. |
| a part of the sweep for each machine, merged at the end | A lost machine loses its finished runs, and a slow one sets the time. |
| a shared queue in etcd or a store | More to install, and the files must still come home. |
| **an agent on each machine, behind the launcher's command** | Chosen. The others were judged on paper only. |

The sweep's own folder stays the only record. A run is finished once its files are there, with their receipts, so stopping, adding values and sharing the folder work as before.
An agent makes each run with an ordinary `warpsim run`, from the job and not from the scenario's files. It removes the run's folder only when the sweep says that it has the files.

**Whose fault a failure is.** A machine with a full disk fails runs faster than sound ones finish them, so it would be dealt nearly all, and "twice is final" would let two such machines fail a whole sweep.
A failure therefore counts against the run only if that host had not just failed another. Three that count, or one on every host, are final.

**Silence.** Heartbeats come from the agent's main loop, which also syncs a file, so a hung disk looks like a dead machine. The limit of 15 s doubles for a host each time that it is met. Both sides count heartbeats and read no clock,
so neither takes its own pause for the other's silence.

**What it costs.** A run whose machine is lost starts from zero, unless it has a `--store`. Beginnings are not shared, since their checkpoints would have to travel.

**The table is not one machine's to the byte,** because it has had `wall_s`, `cpu_s` and `workers` since 0.1.0, and scripts read them. No two sweeps agree in those. Every other cell is the same.

**Trial.** 2,000 runs on 8 hosts, each with a file system and a network of its own on one machine. One was killed for good part of the way through. All other cells of `results.csv` and `summary.csv` were those of a sweep without hosts.
