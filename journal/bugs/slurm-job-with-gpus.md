# A Slurm job with `--gpus` started no host

**How it showed.** Found by an independent test of the outside services. Each `srun` said "Invalid generic resource specification".

**Cause.** A step inherits its job's GPUs, and `--gpus` counts those of all nodes.

**Fix.** Steps get `--gres=none`, and none of the variables about GPUs.

**Test.** `a_step_asks_for_none_of_the_jobs_gpus` checks the command. The case was run again on a real Slurm.

**Cost.** None.
