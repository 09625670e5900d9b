# A signal to a launcher that was still logging in stopped working hosts with no checkpoint

**How it showed.** Found by an independent check. Hosts had outlived their launcher. The next one got SIGTERM during its logins, printed `preempted` with null, and stopped them.

**Cause.** It took a run that it had not heard from for one that had not begun.

**Fix.** In a folder that has been launched before, such a signal waits for the logins, for 10 s at most, and for one more second. A second Ctrl-C ends that wait.

**Test.** `launch_commands::a_signal_that_comes_before_the_launcher_has_attached_still_brings_a_checkpoint`.

**Cost.** An early stop of such a launch takes that much longer. Hosts that can't be reached within the 10 s still stop without a checkpoint.

**Since then,** the wait is 60 s if the folder's `launched` file lists hosts that are not known to have stopped. Test: `launch_commands::a_signal_waits_for_a_login_of_over_ten_seconds_to_hosts_that_were_left_running`.
