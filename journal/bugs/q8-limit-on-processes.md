# Q8: `ulimit -u` was reported as a lack of memory

**How it showed.** A run that could start no more threads advised the user to give it more memory.

**Cause.** The C library gives the same error for too many processes as for a stack that can't be mapped.

**Fix.** On that error the process tries to map 64 MiB. If it can, the advice names `ulimit -u`, and so does a failed `fork`.

**Test.** `runtime/src/failures/process_limit.rs`: `a_thread_that_cannot_start_while_there_is_memory_is_put_down_to_the_limit_on_processes`.
The limit does not bind root, so in `crates/warpsim/tests/kernel/thread_limit.rs` a preloaded library stands in for it.

**Cost.** The other hosts wait 12 s for one that can't start its workers.

**Checked independently.** Under real limits of 1 to 60, as an unprivileged user, no run hung or spoke of memory. Each that
failed had status 1; a few give only the system's own words. The test fails without the fix.
With `--hosts` it broke: a host now ended with status 1, which its launcher takes for a lost machine, and was started again for 15 minutes
or more. It now ends with status 11. The launcher also
waits for a command whose threads it could not start, since each such child used up a place for good.

**Checked independently.** A passing shortage ended runs within seconds, in three ways, each now with a test. Status 11 counted as a crash, and now
counts as an error. Workers that could not be forked were tried five times with no pause, and now
have one. And each checkpoint needed a new thread, without which it is now packed all the same.
A third check found nothing: one host and three outlasted 40 s with no processes for workers, and a signal ended the wait at once.

**Second fix.** A shortage of over a minute still ended a run, and so did a short one at its start, or at its end, where rayon wanted a thread for each core.
Now a run waits for as long as other programs use the places up, and says so (`process_limit.rs`). Rayon makes do with the threads that it gets.
A limit that the run's own processes would exceed is bad input, with status 2. Tests: `process_limit.rs` in the kernel suite, under real limits, and `a_long_shortage_of_processes_ends_no_run_…`.

**Cost.** A new kind of failure in the protocol. If the other programs never end, neither does the wait. A sweep that has no room for a thread on each core shares no beginnings.

**Checked independently.** Under real limits and passing shortages, plain, sequential and launched runs, `verify` and `report` held, and so did `ulimit -v`. Three things broke, each now with a test.
The runs of a sweep each took some places and waited for the rest for ever: one that is short of them now gives way to the others, and is started again later, as is one that can't be forked.
`--check-handlers` ended if its witness could not fork, and `explain` wanted a thread for each core.
Giving way was then tried under each limit from 10 to 32, with signals and in `saturate`. Under a limit that was just enough, a run that was left over when the others had given way counted too many places, and was failed.
Now only one that was started alone can fail so (`a_sweep_fails_a_run_for_want_of_processes_only_once_it_has_been_started_alone`). Under a limit that is too low, each run takes 12 to 24 s to fail.

**Third fix.** Room was looked for just before a run started its first threads, so a shortage that began in that instant ended it with status 1.
Now each of those starts is tried again until there is room or a signal comes (`start_threads`). Some are a library's, which panics, so that panic is caught.
Tests, in `thread_limit.rs`: `nor_does_one_that_begins_just_after_a_lone_run_has_looked_for_room`, `nor_does_one_that_begins_at_any_of_a_runs_first_threads` and `a_signal_ends_the_wait_for_a_runs_first_threads`.

**Cost.** A run keeps the threads that it has while it waits, as it does when it waits for workers. That made [runs wait for each other](runs-wait-for-each-others-places.md), so now it keeps them for seconds only.

**Since removed:** all waiting at this limit, and its tests. It was out of proportion to a rare fault that costs only time. A run now gives the advice, fails, and resumes when it is started again.

**Fourth fix.** A run on one machine starts itself again (`warpsim/src/retry.rs`). Nothing waits where a thread is refused, and nothing counts places. The run fails as before, and then replaces its process with the same command,
pauses for 1 to 8 s at random, and resumes. It gives up 30 s after the first refusal since its last commit, so no wait is endless. It does not try again if an input is a pipe, or if the scenario has been edited.
Three runs of four workers were started together under limits of 20, 25 and 30. All finished within 5 s, where under 25 two had failed.

Tests: `a_passing_shortage_of_threads_does_not_end_a_run_on_one_machine` and `a_signal_stops_a_run_that_waits_for_threads`.

**Cost.** Under a limit that is too low, a run takes 30 s longer to fail, and so does each run of a sweep. The folder is not locked during the pause, and `run.json` has the times of the last try. A sweep's own process does not try again.
