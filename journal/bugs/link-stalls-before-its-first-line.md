# A link that stalled before its first line brought old commits

**How it showed.** Found by an independent test of commits. Once it was mended, its launcher printed commits below those of a later start.

**Cause.** Lag was measured from the first line, whose own lag was unknown.

**Fix.** The launcher pings a new link four times a second. It shows none of its commits until an answer has come within 2 s, or has come behind the whole backlog. That also covers a launcher that was stopped, whose separate guard has gone.

**Test.** `a_link_that_stalls_before_its_first_line_brings_no_late_commits`, which was an expected failure, and `a_slow_login_is_not_taken_for_a_link_that_has_stalled`.

**Cost.** On a link whose round trip is always over 2 s, a very short run starts its hosts twice.

**Still open.** Another start waits only 0.5 s for lines that are on their way (`a_message_that_was_held_up_for_a_second_is_old`). A launcher that reads every last line late never ends at `--until` (`a_launcher_ends_at_until_though_it_reads_each_last_line_seconds_late`). A shorter limit would mend the first and worsen the second. Neither was attempted.
