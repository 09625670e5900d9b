# Q10: `SLURM_EXACT` or `SLURM_DEBUG` made every `srun` fail

**How it showed.** With either in the job's environment, no host started.

**Cause.** `srun` reads them as `--exact` and `--verbose`, which it refuses beside the launcher's `--whole` and `--quiet`. `SLURM_EXCLUSIVE` implies `--exact`.

**Fix.** All three are removed from the environment of `srun`.

**Test.** `variables_that_contradict_the_flags_of_srun_are_kept_from_it`.

**Cost.** None.
