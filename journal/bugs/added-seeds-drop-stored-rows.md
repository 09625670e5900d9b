# `--seeds` dropped the rows of a sweep that an earlier release had stored without it

Adding runs to an earlier release's sweep has [since gone](../run-folder.md#earlier-releases).

**Found by.** An independent test of upgrades.

**How it showed.** With `--seeds 2` added, every run was computed under the new model, and the stored rows were left only in `earlier-tables-*`.

**Cause.** `--seeds` writes `seed = 0` into a scenario that had it by default, so no stored run matched. The guard of stored rows took the seed for a further key, and let that pass.

**Fix.** When a scenario is compared with a stored one, a seed that is the default in its model's schema counts as left out. Other keys do not, since their defaults may differ between releases.

**Test.** `a_sweep_that_was_stored_without_seeds_keeps_its_rows_as_those_of_the_first_seed`.

**Cost.** None. Within one build the first seed is still computed again, with the same figures.
