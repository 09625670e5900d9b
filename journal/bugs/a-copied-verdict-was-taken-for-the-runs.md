# Another run's `result.json` was taken for a run's own

**How it showed.** A `result.json` or `diagnostic.json` was copied into a stopped run's folder. `run` said `already_finished`, and gave its figures with status 0.
A sweep made a row of it, and a search believed a copied `probe.json`.

**Cause.** A run was over once a file had that name.

**Fix.** It is over only if that file has a receipt (`Publication::is_in`). Any other is in the way, and is refused with status 2. A receipt now covers `job.json` too,
so another run's count for nothing if they are copied along.

**Test.** `folders/users_files.rs`: `another_runs_verdict_is_never_taken_for_a_stopped_runs` and `another_runs_verdict_is_never_taken_for_a_row_of_a_sweep`.

**Cost.** `run` refuses a finished folder whose verdict or whose job's values have been edited, or that was copied without `warpsim-receipts`, since nothing else ties a result to its job.
`report`, `explain` and `verify` read it as before, and the first two believe it.

**Checked independently.** A colleague's `report`, `explain`, `verify` and `--from`, a damaged `job.json` in a stopped run, sweeps that were resumed, shared or of 120 runs under 64 open files,
`saturate` and a wiped store held. A `job.json` that was only laid out afresh voided the receipts too. They then left out the white space between its tokens
(`a_run_is_still_over_once_its_job_has_been_laid_out_afresh`).
That was checked in its turn. Compact, tabbed and padded jobs, and a sweep's with other line ends, were known. Another run's verdict with its receipts, and an edited one, were still refused.

**Sorting its keys**, or escaping its strings otherwise, still voided them, though the folder's claim accepted the file. And every look at a receipt hashed all of it. Receipts now go by a hash of its
values (`cluster/src/job_hash.rs`), and a process reads the file again only if its inode, size or time of change differs. Parsing it was tried first, and took a run with a trace of 100 MB from 116 MB to 312.
A key that is added still voids them.
Tests: `a_job_that_is_rewritten_is_the_same_only_if_its_values_are`, `a_job_is_read_once_for_all_its_receipts_and_again_if_it_changes`.

**Checked independently,** by reading. No two jobs were found that hash alike. A process would keep a stale hash only if a removed job's inode went to another job of the same size within one tick of
the file system's clock. The folder's claim does not use that hash.
