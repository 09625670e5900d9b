# Broken links failed a run that never stopped

**Found by** an independent test of machines that join.

**How it showed.** A proxy reset a machine's link ten times between two checkpoints. The run computed throughout, and was `failed`: "it may need more memory".

**Cause.** The count that finds a run which kills its machines took every broken link for a dead machine, and only a new checkpoint cleared it.

**Fix.** A machine that calls says which runs it is computing, and its loss is taken back for those. For a run that it has finished the loss stands, so a link that can never carry the files still ends the sweep.

**Test.** `a_run_that_goes_on_does_not_fail_however_often_its_machines_link_breaks`.
