# L13: a user's own files were overwritten and removed

**How it showed.** `run design.toml` took over a folder called `design`, wrote over its `summary.txt` and removed `.paper.draft`.
`sweep` and `saturate` did likewise with `--out .`, and `saturate` wrote over a sweep's table.

**Cause.** Only a verdict or tables made a folder look used, and any hidden name that ended in `.draft` was taken for a draft.

**Fix.** A folder that has not been claimed is refused if it has any name that the command would write. Drafts are matched
exactly. `sweep.json` says which command made it. An interrupted probe or a used beginning loses only the files that warpsim
names, and removing a folder is advised only if a readable `job.json` or `sweep.json` shows it to be warpsim's.

**Test.** `folders/users_files.rs`.

**Cost.** `sweep.json` gains `command`, and a sweep and a search can't share a folder.

**Checked independently.** `--out .` beside a user's files. A file called `hosts` or `launcher` let the folder be claimed, and then failed with
status 1. It is now refused untouched: `a_users_file_in_the_place_of_one_of_a_runs_folders_is_refused_untouched`.

**Files that come later** were still written over, since a claimed folder's outputs were known by name alone. Now each output has a receipt for its contents, synced
before it gets its name (`cluster/src/publishing/receipts.rs`), and only a file with one is replaced, removed or kept as a table. Test: `a_file_that_is_later_put_under_an_outputs_name_…` and
the three after it. Folders gain `warpsim-receipts`, at three syncs an output. An unfinished run that is copied without it, or whose `partial.json` is damaged, is refused until those
files are moved.

**Checked independently.** Three things broke, and are mended. The receipts were hidden, so `cp -r DIR/* NEW` made a stopped run or a sweep that was refused: `a_copy_without_the_hidden_files_…`.
A sweep's notes and a probe's folder went by name. They now go by receipts, and `log.txt` by a first line that it gains: `a_users_files_among_the_notes_…`. And [a user's file was taken for the verdict](a-copied-verdict-was-taken-for-the-runs.md).
A launcher whose hosts meet a user's file names it, and starts them again until it is moved or the outage has lasted too long. What a user adds to a sweep's own log is lost with it.
