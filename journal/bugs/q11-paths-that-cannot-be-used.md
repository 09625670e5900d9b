# Q11: paths that can't be used gave status 1, or a panic

**How it showed.** A read-only `--out` and `--store ""` ended with status 1. An `--out` that is not UTF-8 panicked with `--hosts`.

**Cause.** Only the making of the folder was taken for a test of the path, and a launcher assumed that its settings can be serialised.

**Fix.** A failure to look into the folder or to claim it is bad input, unless the disk is to blame. An empty `--store` is refused with
the flags, and a path that hosts can't be told is refused by the launcher.

**Test.** `folders/bad_paths.rs`, and `a_folder_that_its_user_cannot_write_in_is_bad_input`.

**Cost.** None.

**Checked independently.** Disks with no blocks or no inodes left give status 1 at every step of a claim, and a dangling link gives 2. It held.
