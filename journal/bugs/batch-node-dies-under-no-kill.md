# The guide's Slurm job was not requeued if its script's node died

**How it showed.** Found by an independent tester, on a real Slurm 22.05. The job kept its other nodes until its time limit, and ended with no result.

**Cause.** The script had `--no-kill`, under which Slurm only shrinks a job, even by the node of its script. The warning signal then has nobody to go to, and only the launcher requeues.

**Fix.** The script no longer has that flag. The tester saw such a job requeued.

**Test.** `without_no_kill_a_job_that_loses_a_node_is_requeued_and_resumes` takes a node from the guide's job, though not the script's own, since all nodes of the tests share one machine.
The test of a job that outlives a node got `--no-kill` from the guide, and failed without it. It now gives the flag itself.

**Cost.** Every failed node now costs a requeue. A job that is given `--no-kill` all the same is still not requeued, since its hosts do not do that for their launcher.
