# Python's `run` refused its own folder once a trace had been edited

**How it showed.** Found by an independent check. With no `out`, it raised `BadInput`: the folder held the run of another scenario.

**Cause.** The folder's name is a hash of the scenario's file, but not of the files that it names. Only the program knows those.

**Fix.** On that refusal, a call with no `out` goes on to the same name with `-2`, `-3` and so on. Sweeps already had a folder for each version.

**Test.** `test_an_edited_trace_gets_a_folder_of_its_own`, in `python/tests`.

**Cost.** The scenario is read once more for each earlier version.

**Checked independently.** It held.
