# `--overwrite` left a run whose files were dated in the future

**Found by.** An independent test of the launcher.

**How it showed.** One machine's clock had been ahead during the earlier run. Its host kept refusing its folder, and a run of three never committed.

**Cause.** A host must not remove a run that began after the launch, and it judged that by the date of `job.json`.

**Fix.** No date is read (`Overwrite` in `overwrite.rs`). A host that is started at the launch itself removes any other run. One that is started later removes only the job and build that the launcher removed, and none once it has been at work.

**Test.** `cluster/launcher.rs`: `overwriting_clears_a_disk_whose_files_are_dated_in_the_future`.

**Cost.** A machine that is down at the launch, and holds a run that the launcher's folder did not, refuses its folder until the command is given again.
