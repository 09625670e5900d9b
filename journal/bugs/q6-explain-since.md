# Q6: `explain --since` could not see a store, and the report hid that it was of a part

**How it showed.** After a run with `--store`, `explain --since` found no checkpoint. The report showed the causes of a
partial replay as the whole run's.

**Cause.** `explain` looked only in the run's folder, and the page ignored `since_ps`.

**Fix.** `explain` takes the run's `--store`, as a what-if does, and the table's title says from when its causes are.

**Test.** `a_replay_can_start_from_a_checkpoint_in_a_shared_store` in `crates/warpsim/tests/explain`, and
`test_the_causes_of_a_part_of_a_run_are_not_shown_as_the_wholes` in `crates/report/tests`.

**Cost.** One more flag.

**Checked independently.** The answer from a store equalled the local one. The page is given the time of the checkpoint that was used, and loses it after a whole replay.
