# Q10: `SLURM_EXACT` or `SLURM_DEBUG` made every `srun` fail

**How it showed.** With either in the job's environment, no host started.

**Cause.** `srun` reads them as `--exact` and `--verbose`, which it refuses beside the launcher's `--whole` and `--quiet`. `SLURM_EXCLUSIVE` implies `--exact`.
`SLURM_NTASKS_PER_GPU`, which `sbatch --ntasks-per-gpu` sets, and `SLURM_NTASKS_PER_TRES` are refused beside `--ntasks-per-node`.

**Fix.** All five are removed from the environment of `srun`.

**Test.** `variables_that_contradict_the_flags_of_srun_are_kept_from_it`.

**Cost.** None.

**Checked independently.** Some thirty of `srun`'s variables were tried with the launcher's flags, on Slurm 22.05. That found the two for GPUs.
The test fails without them.
