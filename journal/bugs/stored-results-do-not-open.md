# Stored results did not open, and a sweep wrote over its stored tables

**Found by.** An independent test of upgrades. A reading of the code added that no stored search of an inference job opened.

**How it showed.** A run of 0.1.0 was refused if its trace had a byte order mark or was over 256 MiB, or if today's checks refused its scenario. Its sweep was computed again, over the stored tables.

**Cause.** The stored job was compared with one that today's model had validated and today's readers had filled.

**Fix.** A stored result is looked for first, and no model is built for that (`scenario/stored.rs`). The scenario's values must be equal, and each stored file must be the one on the disk, in any form in which a release has stored files.
A Chakra trace must have gained no rank and no file of groups.

The same sweep writes nothing. One that adds runs copies the tables first, and one that would drop a finished row is refused (`sweep/stored_sweep.rs`).
A search's runs are compared without the loads and lengths that the search chose, since each release may choose others (`sweep/stored_search.rs`). If today's model accepts the scenario, their lengths must also fit `--messages` within 5%.

**Test.** `folders/earlier_releases.rs`, on folders that 0.1.0 and 0.2.0 wrote: `stored_runs_open_though_their_files_are_now_read_otherwise_or_refused`, `all_that_the_last_release_stored_opens_and_stays_untouched`,
`the_tables_of_an_earlier_release_lose_no_row_and_are_copied_before_they_gain_one`, `a_stored_search_does_not_answer_one_of_another_length`. To keep the fixtures small, checkpoints, the sweeps' runs' tables and most of the searches' runs were removed.

**Cost.** A narrower or edited sweep needs another `--out` after an upgrade. If a model of the user's own looks for an optional file, one that appears after an upgrade is not noticed.

**Checked independently.** Adding `--seeds`, or a key that the scenario left to its default, was newly refused. It now goes on, once the tables are copied: `a_key_can_be_added_to_a_sweep_of_an_earlier_release`.
