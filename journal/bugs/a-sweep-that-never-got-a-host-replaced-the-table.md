# A sweep that never got a host replaced the folder's table

**Found by** an independent test of sweeps on hosts, and a reading of the code.

**How it showed.** A finished sweep's table was replaced by unfinished rows, by a command whose hosts had another build and took over 5 s to log in, or whose `--launch` was mistyped. If only its finalists needed hosts, even quick logins did it.

**Cause.** The first write waited 5 s for the logins, whatever came of them. Hosts were called for finalists only after it.

**Fix.** A sweep or search with `--hosts` writes nothing until one has answered (`Dealer::await_a_host`). Finalists that follow from finished estimates are chosen, and their hosts called, before that write. A sweep that listens, or is stopped by a signal, does not wait, and nor does a search that has its answer.

**Test.** `a_sweep_that_never_gets_a_host_leaves_the_table_as_it_was_however_slow_the_logins`.

**Beside it.** A run that was refused in a new folder took its user's `.table`, `.claim` and empty `tables/` with it, since it was removed like a sweep's run. It now removes only its own lock, and no empty folder: `a_refused_run_leaves_what_only_has_the_name_of_a_sweeps_lock_or_an_output`.
