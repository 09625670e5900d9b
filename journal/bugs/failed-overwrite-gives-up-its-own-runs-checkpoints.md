# A failed `--overwrite` removed the only checkpoints of its own run

**Found by.** An independent test of the operator's tools.

**How it showed.** A run had commits on three machines. It was launched with `--overwrite` on those and nine more, which had another scenario's run, and was stopped before its next commit. The next launch began from zero.

**Cause.** The launcher's folder was new, so it took the run for new, and had the nine give up their parts. The checkpoints there had by then replaced the committed one on the three.

**Fix.** In the trial before the launch, each machine says whether it has anything of the run. Checkpoints are given up only if all have said that they have not.

**Test.** `a_failed_launch_gives_up_no_checkpoint_of_a_run_that_had_begun_on_another_machine`.

**Cost.** If a machine is silent in the trial, and the launch fails after its hosts have recorded a checkpoint, both runs stay on their disks. The old one then needs `--overwrite` to come back.
