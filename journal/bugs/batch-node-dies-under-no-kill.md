# The guide's Slurm job was not requeued if its script's node died

**How it showed.** Found by an independent check, on a real Slurm 22.05. The job kept its other nodes until its time limit, and ended with no result.

**Cause.** The script had `--no-kill`, under which Slurm only shrinks a job, even by the node of its script. The warning signal then has nobody to go to, and only the launcher requeues.

**Fix.** The script no longer has that flag. The check saw such a job requeued.

**Test.** `without_no_kill_a_job_that_loses_a_node_is_requeued_and_resumes` takes a node from the guide's job, though not the script's own, since all nodes of the tests share one machine.
The test of a job that outlives a node got `--no-kill` from the guide, and failed without it. It now gives the flag itself.

**Cost.** Every failed node now costs a requeue.

**Second fix.** With `--requeue`, the hosts of a job that has `--no-kill` stand in for their launcher. While it is silent they ask `scontrol`, and requeue the job if that very start of it runs on without the script's node.
The first two ask every 10 s and later ones ever less often, so a thousand hosts ask about once a second in all. It costs each a thread.
The test, `with_no_kill_a_job_that_loses_the_node_of_its_script_is_requeued`, used to set a live node down and look at once. It now stops all that the node runs first, and demands the result and a single requeue.

**What remains.** If an administrator sets the node down while it is alive, Slurm 22.05 kills the script and ends the job, with its other steps. No host is left to requeue it: `with_no_kill_a_job_is_requeued_if_the_live_node_of_its_script_is_set_down`.
Nor is there one if the node dies before any host has started.
