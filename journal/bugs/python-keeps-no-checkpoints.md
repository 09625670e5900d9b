# Python's `keep_checkpoints` kept nothing after a plain call

**How it showed.** Found by an independent check. The call found the finished run in its default folder, and a what-if from it started from zero.

**Cause.** The flag was no part of the default folder's name.

**Fix.** It is now.

**Test.** `test_checkpoints_are_kept_although_the_scenario_has_been_run_without`, in `python/tests`.

**Cost.** Calls with and without it no longer share a default folder.

**Checked independently.** It held, in about 25 calls that covered the three fixes to Python's folders.
