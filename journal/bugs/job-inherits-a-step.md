# A Slurm job that was submitted from a step used one node

**Found by.** An independent test with `srun sbatch --nodes=2`.

**Cause.** `sbatch` passes `SLURM_STEP_ID` on, and a run in a step keeps to its own node.

**Fix.** A step's variables don't count if the `slurmstepd` that started the task is named for a batch script or another job. Where `/proc` hides that process, they count as before.

**Test.** `jobs::a_job_that_has_inherited_another_steps_number_uses_all_its_nodes` in the suite `queue`.
