# A result that took long to compute was taken for a hung file

**Found by.** A reading of the code. It was not shown on real processes.

**Cause.** Writing the result has a file's deadline, of 30 s and 1 s for each MB. But it also runs the model's `finish` and sorts the tables. Past the deadline the run recovered and quarantined its leader, though the first try went on.

**Fix.** A second in which the host keeps half a core busy does not count (`hangs::limit_waiting`).

**Test.** `hangs::tests::a_call_is_not_overdue_for_the_time_in_which_it_computes`.

**Cost.** A file that hangs while its host is that busy with something else is found up to 15 minutes later.
