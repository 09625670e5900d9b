# A sweep lost an earlier release's rows once it had gained runs

Adding runs to an earlier release's sweep has [since gone](../run-folder.md#earlier-releases).

**Found by.** An independent test of sweeps.

**How it showed.** A sweep of 0.2.0 was given one more seed. A narrower command then dropped stored rows with status 0, and the wider one computed them again under the new model.

**Cause.** The guard asked which release had written `sweep.json`, and the addition had written that anew.

**Fix.** It now also asks which release made each run that would be dropped.

**Test.** `a_sweep_of_an_earlier_release_loses_no_row_after_it_has_gained_one`.

**Cost.** Each sweep reads its former table, and the job of each run that it drops.

**Without `results.csv`** there was no guard at all, and the other stored tables were written over. The rows then come from `sweep.json` and the runs' folders: `the_other_tables_of_an_earlier_release_are_guarded_though_one_has_been_moved`.

**A result whose outcome is `unfinished`** was not guarded, since a run that has no result has the same word in the table. An independent test found it. The run's folder now decides: `a_stored_row_is_guarded_though_its_outcome_is_unfinished`.
