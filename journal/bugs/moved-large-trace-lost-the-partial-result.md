# Once a large trace had moved, --until removed the partial result

**How it showed.** An independent test of the operator's tools named the scenario by another path. The run said that `job.json` had been removed.

**Cause.** There were two tests of the same job. One compared the bytes of `job.json`, which have the paths of large files.

**Fix.** There is one, for which the bytes are only a short cut.

**Test.** `a_folder_has_its_job_wherever_a_large_file_now_lies` in `crates/command/src/claim.rs`.
