# Runs that were started separately waited for each other's places

**How it showed.** Three runs with six workers were started together under a `ulimit -u` of 25, which has room for one. They waited for ever.

**Cause.** Since [the fixes of Q8](q8-limit-on-processes.md), a run that waited for room kept its first threads, about ten, and took the other runs for programs that would end.

**Fix.** A run, a launcher or a host started by hand that is refused again after 6 to 12 s with no work done gives up all that it holds (`runtime/src/give_way.rs`).
It starts afresh with `exec`, pauses at random, waits with one place until there is room for what it needed, and resumes. It keeps its input, its clock, its name and its signals.
A last place can't be given up, so if those alone leave room for none, one run leaves with status 1 (`places.rs`). So may a sequential run, which never starts afresh.
`start_threads` stays, for short shortages and sequential runs. So does a sweep's own giving way, which takes a second and frees the last place too.

Three miscounts made runs exit with status 2 under a limit that was enough. A failed start left unreaped helpers behind, threads that had looked for room were counted
after they were joined, and so were a host's idle threads. Also, the helpers' own places were not counted.

**Test.** In the kernel suite's `process_limit.rs`: `two_runs_that_fit_only_one_at_a_time_do_not_wait_for_each_other` and the five after it.
Three such runs were started four times under each limit from 20 to 40, and none hung. Under 24 or more all finished, in 6 to 69 s. Under 20 and 21 all had status 2, within 47 s.
One run needs about 22, so under 22 and 23 one or two left with status 1, in five trials of eight.

**Cost.** Runs that meet lose 12 to 20 s, and a run that gives way builds its model again. Its `cpu_s` leaves out the children that it had before.
How many threads a start takes varies by about four, so that close to the limit the outcome varies too. Hosts started by hand that wait for their peers are not refused anything, and so don't give way.

**Checked independently.** That found three breaks, which are mended:

- One short host of three gave way just before its peers would have gone on without it, and so missed the result. A launcher also took another machine's shortage for its own.
  A host with peers now waits 30 to 60 s, and counts afresh once it has been relieved: `a_host_whose_peers_go_on_without_it_stays_with_them`. A launcher of a hosts file heeds only its own refusals, which has no test.
- The folder's lock was lost at `exec`, so a second run got in. Locks now stay open: `and_its_folder`.
- Separate sweeps waited for ever, since each started the run that had left again. Now the sweep leaves: `of_sweeps_that_leave_no_room_for_any_run_one_leaves`.

The first test replaced an expected failure that looked at the runs after 40 s. The check judged it stricter on results, but looser on time: it had no bound, and now has one of 120 s.
With the old set-up all of 12 trials finished, in 12 to 48 s at a load of several hundred, so 40 s is not a time that this fix always keeps.

**Checked independently.** Those mends held. Three more things came of that test, and are mended without tests of their own: a host could still panic for want of the thread that runs its etcd member (5 to 8 of 45 hosts);
a wrapper's own `fcntl` lock was lost with the copies; and four launchers of local hosts took twice as long with the longer patience, which now applies only where peers are elsewhere.
Of two sweeps under a tight limit one now often leaves with status 1, where both used to finish in the end.

**A host that had given way could miss the end of its run**, and then exited with status 1 as a latecomer does. It now notes on its disk that it has joined, so if it finds no majority it goes on alone after 30 s, and computes the result itself.
Test: `a_host_that_has_given_way_gets_the_result_though_the_others_have_left`, which takes over a minute. The cost is that such a host works alone even if it never could have reached the others. Alone it can't commit, so at `--until` it still fails, as any host does that returns too late.

**Since removed:** all waiting at this limit, and its tests. It was out of proportion to a rare fault that costs only time. A run now gives the advice, fails, and resumes when it is started again.
