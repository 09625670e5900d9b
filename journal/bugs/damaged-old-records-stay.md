# A damaged record of an earlier commit was never replaced

**How it showed.** In an independent check, the records of two machines were damaged. Each was named, and the run ended with the right result. But in three runs
of six an old record stayed damaged, though other machines had sound copies, and `verify` exited with 1.

**Cause.** A damaged record was kept, since its name may be all that is left of a commit, and earlier commits' records were not sent again.

**Fix.** The [pass over a host's files](damaged-pieces-are-found-late.md) reads records too, and asks the other members for a damaged one. If none has it, it is removed, but only once
this process has synced another that is as late. A launcher removes its own by the same rule.

**Test.** `rows::a_damaged_record_of_an_earlier_commit_is_replaced`, `rot::later_records_take_the_place_of_those_with_no_sound_copy` and `rot::later_records_take_the_place_of_a_launchers_damaged_ones`, in the cluster suite.

**Cost.** A new request between hosts. `verify` has one commit fewer to compare for each record that is removed, and still objects to damage that came too late for the last pass.

**Checked independently.** With all records of three hosts damaged before each of eight power cuts, no disk lost the name of its last commit. 20,000 bad records did not hold a run up.
