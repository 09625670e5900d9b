# After a killed `--overwrite`, an earlier release's result was refused

**Found by.** An independent test of upgrades.

**How it showed.** The old run's command put it back, and then exited with status 2, since the folder held another version of the model. If this release refuses the scenario, the run was not put back at all.

**Cause.** A stored result was looked for before the folder was put in order, and that step needed a job of this build.

**Fix.** The look for a stored result first puts back such a run of the command's scenario, if its successor has saved nothing (`overwrite::recall`).

**Test.** `a_stored_result_opens_again_after_an_overwrite_was_killed_at_any_rename`.

**Cost.** If the killed command had the same scenario, it now goes on only with `--overwrite`. Without that flag it used to replace the stored result.

**A lead that did not repeat.** After hosts had failed to start, the old run was said to come back only with `--overwrite`. It came back without, after a lone host that was killed or refused, and after launches whose hosts failed, with one folder or a disk each.
The flag is needed once the new run has a record of a checkpoint, which may have been announced.
