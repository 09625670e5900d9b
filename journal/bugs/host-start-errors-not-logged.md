# A host that failed as it started left no reason in its log

**How it showed.** `moves::a_relieved_leader_leaves_the_account_of_until_to_its_heir` once failed because a host exited with status 1 at its start. Its log did not say why.

**Cause.** Only the errors of a running host were logged. Why that host failed is not known. By reading, a start ends so if its disk fails or is full, if files or ports run out, or if `etcd` can't be found. No race among the four hosts was found that would.

**Fix.** The errors of its start are logged too, and the tests print every log when they fail.

**Test.** `launch_commands::a_host_that_cannot_start_says_why_in_its_log`.

**Cost.** None.
