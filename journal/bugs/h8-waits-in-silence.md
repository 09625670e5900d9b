# H8: a run waited in silence

**How it showed.** Nothing was printed while logins hung, while `ssh` asked about a host key, while every host was paused, or while a disk hung as hosts started.

**Cause.** All notices came from running hosts. `ssh` is in a background process group, so its question stopped it. A login that never answered had no deadline.

**Fix.** After 5 s without news the launcher names the hosts that are silent, or its own disk (`launch/waits.rs`). A command that the terminal has stopped is killed, with advice, and counts as a
failure to start. A login is tried afresh after two minutes, and then gets twice as long. A thread that touches no disk watches each start (`say_if_slow`).

**Test.** `a_launcher_says_that_it_waits_for_logins_and_for_paused_hosts`, `a_login_that_asks_a_question_ends_the_launch_with_advice`, `a_host_says_that_it_waits_for_a_disk_that_hangs_as_it_starts`.

**Cost.** A host sends its launcher a heartbeat every second, and not every five.

**Checked independently.** The fix was read, and the case that showed the bug was run again. Nothing broke.
