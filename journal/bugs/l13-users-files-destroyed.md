# L13: a user's own files were overwritten and removed

**How it showed.** `run design.toml` took over a folder called `design`, wrote over its `summary.txt` and removed `.paper.draft`.
`sweep` and `saturate` did likewise with `--out .`, and `saturate` wrote over a sweep's table.

**Cause.** Only a verdict or tables made a folder look used, and any hidden name that ended in `.draft` was taken for a draft.

**Fix.** A folder that has not been claimed is refused if it has any name that the command would write. Drafts are matched
exactly. `sweep.json` says which command made it. An interrupted probe or a used beginning loses only the files that warpsim
names, and removing a folder is advised only if a readable `job.json` or `sweep.json` shows it to be warpsim's.

**Test.** `folders/users_files.rs`.

**Cost.** `sweep.json` gains `command`, and a sweep and a search can't share a folder. A file that is later put in a claimed
folder under an output's name is still written over (`faults/known/later-file-is-written-over.py`, expected to fail).

**Checked independently.** `--out .` beside a user's files. A file called `hosts` or `launcher` let the folder be claimed, and then failed with
status 1. It is now refused untouched: `a_users_file_in_the_place_of_one_of_a_runs_folders_is_refused_untouched`.
