# A folder that was renamed in a store gave a wrong result

**How it showed.** Found by an independent check. Another user, who had made a scenario's folder in a shared store, gave it the name of another scenario's. A run of that one resumed from its user's checkpoint of the first, and published a wrong result with status 0.

**Cause.** Only its path said which scenario and build a checkpoint was of.

**Fix.** In a shared store each record, checkpoint file and piece ends with a hash of both. A file that ends otherwise counts as damaged, and is never loaded.

**Test.** `other_runs::no_checkpoint_of_another_scenario_is_loaded_from_a_stores_folder_that_was_renamed`.

**Cost.** Those files have 16 more bytes, and can no longer be copied by hand between a store and a host's folder. The name of a foreign record in a run's own part still counts as a floor, as a damaged one's does, so it can hold `commit` lines back.
