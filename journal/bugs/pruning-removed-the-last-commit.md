# A start that could not commit pruned the last commit's checkpoint

**Found by.** An independent test of the operator's tools. 0.2.0 had it too.

**How it showed.** Three hosts had committed. Ten machines were added, of which one stayed down, so nothing more was committed. Under the former hosts file the run then began from zero, though no disk was lost.

**Cause.** Pruning spared the last two checkpoints that were recorded. Those were spread over the new machines, and the committed one was gone.

**Fix.** A `Retention` also spares its epoch's last commit. A leader knows what earlier epochs have recorded, but not what they have announced, so until its own first commit it spares all of theirs.
A sequential run prunes too, but only once the same folder has later checkpoints whole.

**Test.** `a_grown_run_that_cannot_commit_leaves_the_last_commits_checkpoint_on_the_former_machines`, in the recovery's simulation.

**Cost.** A disk has three checkpoints and not two between an epoch's first and second. Each epoch that ends before that leaves up to two more, until one gets further.
