# Q4: `--sequential` printed commits that it did not keep

**How it showed.** `--sequential --until` printed a `commit` line and saved nothing. Run again with an earlier time, it printed a
lower one and wrote over `partial.json`. Beside a diagnostic it ended with status 0, where a parallel run ends with 3.

**Cause.** It stored checkpoints only for `--keep-checkpoints`, and never looked at what its folder held.

**Fix.** It saves each checkpoint that it announces. It still computes from zero, but prints nothing below the folder's last
commit, and goes on to that if `--until` is earlier. With `--until` in a folder that has a verdict, it tells the verdict.

**Test.** `folders/sequential.rs`. `a_sequential_prefix_leaves_a_finished_runs_account_alone` now expects `done` in place of a
lower commit, and the page's test of a prefix without charts removes the checkpoint first.

**Cost.** `--sequential --until` writes one checkpoint and the rows before it, which takes time, disk and a second copy of the
state.

**Checked independently.** The fix made `--check-handlers --until` end with status 0 in a finished folder, with nothing checked. It now checks,
and saves nothing: `habits::a_prefix_is_checked_even_in_a_folder_whose_run_is_over`. Kills while saving did no harm. The replaced tests are as strict.
