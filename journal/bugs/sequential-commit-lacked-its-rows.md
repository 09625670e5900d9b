# A sequential run committed a checkpoint whose rows were gone

**Found by.** An independent test of the operator's tools.

**How it showed.** A resumed `--sequential` run lost its folder. At the next signal it printed `commit`, and the next run began from zero.

**Cause.** Its record listed pieces of rows that had gone with the folder. A host looks for its pieces at each checkpoint, and a sequential run did not.

**Fix.** It looks before each checkpoint. If a piece is gone, it stores all rows again from those that it holds for its tables.

**Test.** `a_resumed_sequential_run_that_loses_its_folder_commits_all_its_rows`.

**Cost.** One listing for each checkpoint.
