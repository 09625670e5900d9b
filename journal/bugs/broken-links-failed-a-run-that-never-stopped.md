# Broken links failed a run that never stopped

**Found by** an independent test of machines that join.

**How it showed.** A proxy reset a machine's link ten times between two checkpoints. The run computed throughout, and was `failed`: "it may need more memory".

**Cause.** The count that finds a run which kills its machines took every broken link for a dead machine, and only a new checkpoint cleared it.

**Fix.** A machine that calls says which runs it is computing, and its loss is taken back for those. For a run that it has finished the loss stands, so a link that can never carry the files still ends the sweep.

**Test.** `a_run_that_goes_on_does_not_fail_however_often_its_machines_link_breaks`.

**Beside it.** A finished sweep, opened with the `--listen` of one that had been killed, dismissed that one's machines, which exited with 0 and kept their runs and results. A machine now says which runs it owes. A sweep that ends only hangs up on one that owes a run for which it has no folder, so the machine waits for its own: `a_finished_sweep_does_not_dismiss_a_machine_that_works_for_another`. A sweep that goes on for more than 5 s still takes such a machine for its own work.
