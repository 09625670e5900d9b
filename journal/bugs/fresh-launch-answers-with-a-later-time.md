# A launch in a new folder answered `--until` with a removed run's later time

**How it showed.** Found by an independent tester of the operator's tools. On machines that share no disk, DIR was removed only at the launcher. `--until 50us` then gave the figures of the removed run's 200 µs, with status 0.

**Cause.** Any host's record counted as this run's.

**Fix.** A launcher whose folder has no commit at all refuses one that is past `--until`, with status 2, and neither prints nor records it. The hosts keep it, and a later `--until` goes on from it.

**Test.** `floors::a_folder_that_was_removed_only_at_the_launcher_does_not_answer_with_the_hosts_later_commit`.

**Cost.** A launcher that has really lost its disk gets the same refusal. If the removed run had ended, its result is fetched as before.

**Still open.** If the launcher's machine is one of the hosts, that host records the others' commit in DIR, and the same command then answers with it.
