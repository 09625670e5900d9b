# `--overwrite` removed a launched run whose hosts were at work

**Found by.** Independent tests of the launcher.

**How it showed.** A launcher was lost, and another design was launched with `--overwrite`. The old run's secret and record of commits were removed, so its hosts could be neither attached to nor stopped.
It took a `hosts/` in the launcher's folder, a relaunch whose logins failed, or a run of 0.1.0.

**Cause.** The empty file `launcher/launched` was heeded only if there was no `hosts/`. Any launcher removed it as it ended, whomever it had reached. A failure to write it was ignored, and 0.1.0 never wrote one.

**Fix.** The file lists each host before that is started (`launch/launched_hosts.rs`), and a launch fails if it can't be written. A line goes only when a host on its machine has said that it ended.
A listed host also counts as ended if its own folder is on this disk, names its machine, and can be locked. An unfinished launch of 0.1.0 always counts as going on.

**Test.** `cluster/launcher.rs`: `overwriting_spares_hosts_that_a_relaunch_has_not_reached_whatever_else_the_folder_holds`. `folders/earlier_releases.rs`: `overwriting_spares_a_launched_run_of_an_earlier_release_that_may_be_going_on`.

**Cost.** One synced file for each launch. If a machine of an unfinished run never comes back, its user must remove that file before `--overwrite` works. The refusal says so.
