# A leader that had been cut off computed commits again, though the store had them

**How it showed.** In [the last check of 0.3.0](../check-of-0.3.0.md), the leader of five hosts with a `--store` was deaf for 15 s, and two others made seven commits meanwhile.
When all met again, the run printed `recomputing` and went back behind those commits. No file was lost, no commit was taken back, and the result was right.

**Cause.** A view change lists the store once, as it begins. This one waited for hosts until the fault ended. Their records then named a commit whose files the old listing lacked.
The protocol's simulation lets a run compute again, so it could not object.

**Fix.** Before a plan gives a commit's checkpoint up for lost, the leader lists the store again, once for each such commit.

**Test.** `a_leader_that_was_cut_off_finds_what_the_others_have_put_in_the_store_meanwhile` in `crates/recovery/tests/simulation/recoveries.rs`. It failed first.
