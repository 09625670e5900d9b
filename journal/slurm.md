# Slurm, signals and sweeps

Slurm is the queue, so warpsim has no scheduler. What was left to decide: how hosts are started, how a run stops at a signal, and how the
tasks of an array share a sweep. Times are from Slurm 22.05 with five nodes on one busy 32-core machine, and are single readings.

## One step for each host

One `srun` for all nodes would be one request to the controller in place of a hundred. But Slurm can't restart one task of a step, and a
step's tasks share one standard input. A step for each host is just what `--launch` already does, with its restarts and its instructions on standard input, so the secret stays off
command lines at no cost. It has not been tried on a large allocation.

- `--unbuffered` looked right for a line protocol. It gives the task a terminal, which would echo those instructions, secret and all.
- `--cpu-bind=none` is there because a site may bind each task to one core, and all of a host's workers would inherit that.
- Ports are random, since two jobs can share a node. Addresses come from `NodeAddr`, since a node's name need not be in the DNS.

## A signal only changes the pace

The obvious design is a new ending in the recovery protocol: "cut, commit, and all exit". It would have to survive the loss of the leader
half way, like every other ending. But a run may already be killed at any instant. So a signal only shortens the checkpoint interval to one
heartbeat (`Input::Hurry`), and whoever shows the run dismisses the hosts after the first `commit` line that is not behind the progress shown before the signal. No message and no state is new, so the
promises rest on what they rested on before. At first any next commit would do, but the independent check showed that to be a cut from before the signal in one run of ten.

| signal, on corvane-19k and three nodes | who gets it | until the commit is announced |
| --- | --- | --- |
| `scancel --signal=USR1 --batch` | the launcher | 0.26 s |
| `scancel --signal=TERM` | hosts, workers, etcd | 4.7 s |
| `scontrol requeue` (as for pre-emption) | all of those, the launcher and each `srun` | 4.9 s |

The difference is etcd, which installs its own SIGTERM handler whatever it inherits. All three members exit; the hosts find them gone, start a new
etcd, and announce the next checkpoint. That is the ordinary path for a lost etcd, and it fits in the usual 30 s of `KillWait`. The first
checkpoint is recorded on the hosts' disks before etcd is asked, so a shorter wait should lose only the line.

We expected `srun` to be the trouble, since it answers SIGTERM with "forcing job termination". Once the job is ending, its steps in fact live out
`KillWait`, and their input and output still flow.

A host can't tell a job that is ending from its own node being shut down: both are SIGTERM. If any one host could stop the run, a reboot would. So
a host reports the signal and the launcher stops the run only for a majority, or for a signal of its own. Workers and hosts catch SIGTERM only inside a job, so
that elsewhere `kill` means what it did.

The exit status stays 1, since scripts rely on what the four statuses mean. A script then can't tell a warning from a failure, so `--requeue` has warpsim
call `scontrol requeue` itself. It never does so after SIGTERM, which `scancel` sends too. One task of an array has the whole array's job number, and so must be named as `ARRAY_TASK`.

Real time limits, with and without `--signal`, were tried by hand. Slurm counts them in minutes, so the tests send the same signals with `scancel`.

## Tasks claim runs

Giving task *i* every *n*-th run needs no locks, but it breaks with sparse task numbers, and leaves cores idle when runs differ in length.
So each run's folder has a lock, and every task walks the whole list. A task that dies lets go of its runs. Each writes the table as it ends, under one more lock, from what
is in the folders; so the last to end writes all of it, and there is no collecting job.

## One worker for each run

Eight runs of corvane-1k on eight workers in all, twice each, on a machine with a load of 55, which hurts runs of several workers most:

| workers for each run | runs side by side | wall time |
| --- | --- | --- |
| 1 | 8 | 2.3 s, 1.6 s |
| 2 | 4 | 4.2 s, 1.9 s |
| 8 | 1 | 9.1 s, 4.5 s |

So a run gets more than one worker only when runs or memory are short. The limit of a worker for every 256 LPs is a guess. When the last runs of
a sweep are long, cores go idle; they could be stopped by SIGUSR1 and resumed with more workers, which is not done.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

A host listens on a free port from 17000 to 31999. A controller that does not answer is waited for, for two minutes. A job of one node needs no `srun`.
Pre-emption sends SIGTERM, and SIGKILL after the site's `KillWait`, which is usually 30 s.

On SIGTERM or SIGUSR1 a run takes a checkpoint at once, prints its `commit` line and `{"type":"preempted","time_ps":T}`, and exits with
status 1. T is no earlier than the progress at the signal: hosts that fail meanwhile are started again, even the one of a run without `--hosts`, and work that a move or a recovery throws away is done again.
If that can't be committed in 60 s, or if work has not begun, it exits without (T is null). A launcher that is started again first gives its logins up to 10 s, to learn whether hosts are still at work, or 60 s if the last one left some running. The signal may go to `warpsim run`, to the hosts, or to every process
of the job. One that reaches only a minority of the hosts makes those [hand over and leave](../docs/cluster.md#machines-that-join-and-leave), and they are started again. If all other hosts were down when it came, and stay down for 5 s, it stops the run.
Lines that nobody reads within 60 s of such a signal are dropped. The run then says so, and exits with status 1 even if it has finished. A worker ignores both signals. All this holds outside Slurm too. A host that you have started yourself catches only SIGTERM, and `--check-handlers` no signal.
