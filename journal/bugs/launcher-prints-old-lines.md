# A launcher that was stopped, or that attached, printed commits below a later start's

**How it showed.** Found by an independent check of [the store's lease](hosts-left-running.md). A launcher was stopped as by Ctrl-Z, the run was started again elsewhere with the same `--store` or `--etcd`, and the launcher was continued.
It printed 16 to 23 lower `commit` lines. One that attached to former hosts printed one.

**Cause.** A leader's lease ends where it hands its line to the launcher. The lines then waited in a queue, or were kept for the next launcher.

**Fix.** With a store or the site's etcd, a launcher that has been held up for 2 s drops such lines for a quarter of that time, and 2 s at most. Hosts keep no commit for a launcher that attaches.

**Test.** `stores::a_launcher_that_was_stopped_prints_no_old_lines`, and `subscribers::tests::a_new_launcher_hears_of_no_commit_that_another_start_may_have_passed`.

**Cost.** With those flags, the first `commit` line after a pause or an attach can come a checkpoint's interval later.

**Checked independently.** At first a launcher that was stopping for a signal dropped nothing, so `kill %1` still brought 16 old lines: `stores::a_launcher_that_was_stopped_prints_no_old_lines_when_it_is_told_to_end`, which with one host may pass without the mend.
And the line at `--until` came by another way, and was printed late. Now the hosts are started again for it: `stores::a_launcher_that_was_stopped_prints_no_last_commit_once_the_run_is_past_its_until`.

The lines were at first dropped for a flat 2 s, so a launcher that was stopped for 2.3 s in every 4 printed none, and never ended at `--until`. One that runs for under a fifth of the time would still fare so.

**Lines that piled up in a stalled link** were printed too, six of them in a trial. With those flags a host now sends its clock with each message, which is new in the protocol, and the launcher drops lines while they come 2 s later than usual (`launch/link_lag.rs`).
Test: `stores::a_launcher_whose_link_has_stalled_prints_no_old_lines`. If a host's clock stands with its machine, that costs the lines of the next 5 s.

**A fix that failed.** At first a lag had to fall away or stay steady, so after one stall a link whose lag kept changing never brought a `commit` line again. An independent check found that.
Lines are now dropped for 5 s at most after each stall: `messages_are_not_old_for_good_on_a_link_whose_lag_keeps_changing`. The check's case then brought 20 `commit` lines in 20 s, and a stop within a second.

**Still open.** A link that stalls before its first line looks like a slow login, and has no usual lag yet: `a_link_that_stalls_before_its_first_line_brings_no_late_commits` is expected to fail.
To drop lines after every slow login would cost sound runs their `resumed` line. Shorter stalls, and the other [narrow windows](../../docs/recovery.md#late-lines), are left too.

A link that stalled for over 2 s again and again never counted as caught up, as an independent check found. Only a stall of over 5 s now begins the wait afresh: `messages_are_not_old_for_good_on_a_link_that_keeps_stalling`.

**A launcher that was always slow never ended at `--until`,** since it started its hosts again for each late last line. It now believes the second, if that is at most 2 s later than the first was.
Tests: `last_files::a_launcher_ends_at_until_though_…`, which was expected to fail, and `a_late_ending_is_believed_only_…`. The cost is that this line can be late, if another start passes it during the second delay.
