# A launcher that was held up printed below a later start

**How it showed.** It was an admitted trade, which an independent test reproduced with a pause of under 2 s.

**Cause.** A launcher showed lines that were up to 2 s old, and however long its record took. A rival waited 0.7 s for such lines before a commit, and not at all before `resumed`.

**Fix.** [One lease](../places.md) bounds both.

**Test.** `a_launcher_that_is_held_up_briefly_prints_nothing_below_a_later_start`, and `no_message_is_shown_once_another_start_need_no_longer_wait_for_it` in `link_lag.rs`.
