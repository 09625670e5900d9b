# W16: `saturate` mixed two designs

**How it showed.** If the scenario was edited between two loads, the search went on with the new design between the old
one's bounds.

**Cause.** Each load read the files afresh, and nothing compared them. A sweep did the same while it made its plan.

**Fix.** `sweep/inputs.rs` holds each run's scenario and input files to those that the earlier runs read. A difference
is exit 2.

**Test.** `a_search_whose_scenario_is_edited_between_two_loads_gives_no_answer` in
`crates/warpsim/tests/queue/studies.rs`.

**Cost.** None.

**Checked independently.** A sweep whose scenario is edited between two runs fails the later ones, and pools nothing.
