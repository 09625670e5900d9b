# A Slurm job that was submitted from a step used one node

**Found by.** An independent test with `srun sbatch --nodes=2`.

**Cause.** `sbatch` passes `SLURM_STEP_ID` on, and a run in a step keeps to its own node.

**Fix.** A step's variables don't count if the `slurmstepd` that started the task is named for a batch script or another job. Where `/proc` hides that process, they count as before.

**Test.** `jobs::a_job_that_has_inherited_another_steps_number_uses_all_its_nodes` in the suite `queue`.

**Likewise for memory.** `srun` refuses `SLURM_MEM_PER_CPU` beside `SLURM_MEM_PER_NODE`, so the former is then kept from it (`a_job_that_has_inherited_another_kind_of_memory_limit_…`).
If it is the latter that was inherited, and it is more than the job has, hosts still can't start.
