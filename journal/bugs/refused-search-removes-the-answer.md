# A refused search had removed the earlier answer

**Found by.** An independent test of `saturate`.

**How it showed.** A second search in a folder was refused at its first run. `saturation.json` was gone, and `sweep.json` listed no runs.

**Cause.** A search removed the one and emptied the other as it began.

**Fix.** It does both only when it has its own answer.

**Test.** `folders/overwrite.rs`: `a_search_that_is_refused_leaves_the_earlier_answer_and_its_list_of_runs`.

**Cost.** The earlier answer stays beside its tables while a new search goes on, so a script must go by the exit status.
