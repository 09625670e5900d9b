# A launcher that was stopped, or that attached, printed commits below a later start's

**How it showed.** Found by an independent tester of [the store's lease](hosts-left-running.md). A launcher was stopped as by Ctrl-Z, the run was started again elsewhere with the same `--store` or `--etcd`, and the launcher was continued.
It printed 16 to 23 lower `commit` lines. One that attached to former hosts printed one.

**Cause.** A leader's lease ends where it hands its line to the launcher. The lines then waited in a queue, or were kept for the next launcher.

**Fix.** With a store or the site's etcd, a launcher that has been held up for 2 s drops such lines for a quarter of that time, and 2 s at most. Hosts keep no commit for a launcher that attaches.

**Test.** `stores::a_launcher_that_was_stopped_prints_no_old_lines`, and `subscribers::tests::and_of_no_commit_that_another_start_may_have_passed`.

**Cost.** With those flags, the first `commit` line after a pause or an attach can come a checkpoint's interval later. Lines that pile up in a stalled `ssh` link are not told from fresh ones.

**Checked independently.** At first a launcher that was stopping for a signal dropped nothing, so `kill %1` still brought 16 old lines: `stores::nor_if_it_is_told_to_end`, which with one host may pass without the mend.
And the line at `--until` came by another way, and was printed late. Now the hosts are started again for it: `stores::nor_its_last_if_the_run_has_since_been_taken_past_its_until`.

The lines were at first dropped for a flat 2 s, so a launcher that was stopped for 2.3 s in every 4 printed none, and never ended at `--until`. One that runs for under a fifth of the time would still fare so.
