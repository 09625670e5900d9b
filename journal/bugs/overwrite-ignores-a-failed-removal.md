# A removal that failed left a folder that `--overwrite` refused for good

**Found by.** An independent test of `--overwrite`, with an error injected into `unlink`.

**Cause.** The error was dropped, and `job.json`, which alone showed whose the rest was, was then removed.

**Fix.** A failure to remove the report, or a host's or a launcher's file, ends the command with its cause while `job.json` is still there.

**Test.** `folders/overwrite.rs`: `overwriting_can_be_repeated_whichever_removal_has_failed`.

**Cost.** None.
