# A launcher attached to hosts that had reached `--until`, and failed

**Found by.** An independent test of the launcher. The first launcher was lost with its logins still open. The next was silent for two minutes, and wrote no `partial.json`.

**Cause.** Since [the gathering](relaunch-on-other-machines.md), a host stays to offer its files. It let the new launcher attach, though it had sent its parts already.

**Fix.** Such a host exits when a new login calls, and that login starts another.

**Test.** `stops::a_launcher_gets_the_partial_result_from_hosts_that_have_sent_it_to_a_paused_one`.

**Cost.** The new hosts load the checkpoint once more.
