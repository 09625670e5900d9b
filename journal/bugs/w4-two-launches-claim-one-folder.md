# W4: two launches claimed one folder

**How it showed.** Two scenarios were launched together with one `--out`, and one printed the other's digest.

**Cause.** The claim looked for `job.json` and then renamed its own over it. Launchers and hosts hold only a shared lock.

**Fix.** `write_once` links a synced draft into place, so the first wins, and everyone reads the file back. `sweep.json` is
claimed the same way, and a run and a sweep each look for the other's file afterwards.

**Test.** `folders/other_runs.rs`: `of_launches_that_claim_a_folder_together_only_one_has_it`.

**Cost.** None. A file system with neither hard links nor `RENAME_NOREPLACE` gets a plain rename; there the loser finds out when
it confirms its claim.

**Checked independently.** Hosts and sweeps that start together, and a kill before each link, rename and sync of a claim and a publication. It held.
