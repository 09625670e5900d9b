# A Slurm job that was submitted from a step used one node

**Found by.** An independent test with `srun sbatch --nodes=2`.

**Cause.** `sbatch` passes `SLURM_STEP_ID` on, and a run in a step keeps to its own node.

**Fix.** A step's variables don't count if the `slurmstepd` that started the task is named for a batch script or another job. Where `/proc` hides that process, they count as before.

**Test.** `jobs::a_job_that_has_inherited_another_steps_number_uses_all_its_nodes` in the suite `queue`.

**Likewise for memory.** `srun` refuses `SLURM_MEM_PER_CPU` beside `SLURM_MEM_PER_NODE` (`a_job_that_has_inherited_another_kind_of_memory_limit_…`). At first only the former was kept from it.
An independent test of Slurm jobs then had the latter inherited, and more than the job had, so that each step waited for ever. Now `srun` gets neither, and a step has all of its job's memory: `a_step_asks_for_no_memory_that_its_job_may_have_inherited`.
A sweep plans with the lower of the two.

That test found two more, which cost nothing to mend:

| inherited | how it showed | fix | test |
| --- | --- | --- | --- |
| an array's numbers | `--requeue` requeued the task that had submitted the job | they count only if the array's number is the job's own | `a_job_that_has_inherited_an_arrays_numbers_requeues_itself` |
| `SLURM_PTY_PORT` | `srun warpsim run` spread over all nodes | it counts only if the step's task has a controlling terminal. Its standard input would not do, since a shell may redirect that | `a_step_keeps_to_its_node_though_its_job_was_submitted_from_an_interactive_session` |
