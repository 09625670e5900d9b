# Runs that were started separately wait for each other's places (open)

**How it showed.** Three runs with six workers were started together under a `ulimit -u` of 25, which has room for one. After 45 s two were still waiting.
Since [the third fix of Q8](q8-limit-on-processes.md) all three are, and runs wait under limits of 22 and 28 too, where some used to exit with status 1.
Under 22, which is only just enough, a run may also exit with status 2.

**Cause.** A run that waits for room for its workers keeps its first threads, about ten, and takes the other runs for programs that will end.
Only a sweep has its runs give way.

**Fix.** None has been tried. A run that has done no work could give up all its threads, and start afresh after a random pause.

**Test.** `two_runs_that_fit_only_one_at_a_time_do_not_wait_for_each_other`, which is expected to fail.

**Cost.** Availability only. Each run says that it waits, and obeys signals.
