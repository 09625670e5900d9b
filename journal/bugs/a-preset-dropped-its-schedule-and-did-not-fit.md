# DeepSeek-V3's preset dropped its schedule, and then did not fit

**Found by** an independent test of presets. On 8,192 H100s it needed 89.6 GB, though it fits on half and on twice as many.

**Cause.** Its 30 micro-batches are two short of what DualPipe needs, so it took `1f1b` with paired passes, which has all 30 in flight. A batch could grow to fit only with interleaving.

**Fix.** The same rule serves both schedules: a preset's batch grows to the next that suits its schedule, if the job then fits and otherwise does not.

**Test.** `a_presets_batch_grows_to_suit_dualpipe_where_only_that_fits`.
