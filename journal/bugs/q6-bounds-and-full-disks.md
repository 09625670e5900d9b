# Q6: `saturate`'s `high` was not the lowest, and a full disk ended a sweep

**How it showed.** A light load that was not carried stayed below `low`. One run's folder that could not be written
ended the sweep, and killed its other runs.

**Cause.** The light loads were tried after the search, and their verdicts were dropped. Errors in claiming a run, or in
noting its failure, were passed up.

**Fix.** The search goes on below the lowest load that was not carried. A run that can't be written is left for the next
command, with a warning and exit 1.

**Test.** `a_search_ends_below_every_load_that_was_not_carried` and
`a_folder_that_cannot_be_written_stops_only_what_it_is_for` in `crates/warpsim/tests/queue/studies.rs`.

**Cost.** None.

**Checked independently.** It held. One chance verdict can now set `saturate`'s answer: with 100 messages and loss, one seed of seven gave 0.639, where the default length gives 0.778.
