# A sweep's report drew another run, and a stored sweep lost rows

**How it showed.** Found by an independent test of folders. A run that was moved into the place of a sweep's was drawn under that point's values. And a sweep of an earlier release that gained a key could drop any of its rows.

**Cause.** `report` held each verdict against its folder's job, but not that job against the sweep. A further key switched the check for lost rows off altogether.

**Fix.** A run's folder is named for a hash of its job and build, which readers now check. With a further key, each stored row's other values must still be in the plan. The sweep also says where it has kept the former tables.

**Test.** `a_sweeps_report_draws_no_run_that_was_put_in_the_place_of_its_own` and `a_sweep_of_an_earlier_release_loses_no_row_as_it_gains_a_key`.

**Cost.** `report` reads each `job.json` once more.

**Checked independently.** When a stored sweep gained seeds, its rows of status `bug` got the new model's version. They now have their own job's: `a_stored_run_that_met_a_bug_keeps_its_models_version_when_seeds_are_added`.
