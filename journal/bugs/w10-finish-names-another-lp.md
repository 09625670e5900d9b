# W10: a panic in `finish` named another LP in parallel

**How it showed.** When `finish` panicked at several LPs, `diagnostic.json` depended on which worker had run which block.
That failed the cluster suite in 3 runs of 14.

**Cause.** A worker has one ledger for all of its blocks, and each block's failure overwrote that of the one before.

**Fix.** A ledger keeps the failure of the lowest LP, by the rule that merging ledgers already had.

**Test.** `engine/tests/habits/finishing.rs`: `of_several_lps_that_fail_to_finish_the_lowest_is_named_whoever_ran_its_block`.

**Cost.** None.

**Checked independently.** The script was run again, and the rule was read for partial results and merges. It holds.
