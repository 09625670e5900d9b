# A launch in a new folder answered `--until` with a removed run's later time

**How it showed.** Found by an independent check. On machines that share no disk, DIR was removed only at the launcher. `--until 50us` then gave the figures of the removed run's 200 µs, with status 0.

**Cause.** Any host's record counted as this run's.

**Fix.** A launcher whose folder has no commit at all refuses one that is past `--until`, with status 2, and neither prints nor records it. The hosts keep it, and a later `--until` goes on from it.

**Test.** `floors::a_folder_that_was_removed_only_at_the_launcher_does_not_answer_with_the_hosts_later_commit`.

**Cost.** A launcher that has really lost its disk gets the same refusal. If the removed run had ended, its result is fetched as before.

**Checked independently.** If the launcher's machine was one of the hosts, that host recorded the others' commit in DIR, and a second try answered with it.
So a launch that begins with no commit now notes its `--until` in `DIR/launcher`, before any host starts. If the next start finds a later commit there, it marks the folder as one that was removed under a run.
Every `--until` before the folder's last commit is then refused, until the folder is removed again. A first mend had the launcher mark it on hearing of that commit, which one that was killed never did.
Tests: `floors::a_sequential_run_announces_nothing_at_a_second_try_on_a_launchers_machine_that_is_a_host` and `a_sequential_run_announces_nothing_after_a_launch_that_was_killed_before_it_heard_of_a_commit`.
