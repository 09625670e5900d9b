# The overload of a timed list was missed, or falsely reported

**Found by.** Two independent tests of the warnings.

| case | cause | fix | test |
| --- | --- | --- | --- |
| No warning if the window skips a warm-up | The line had to rise from zero, but only measured messages counted | All messages up to the window's end count | `neither_a_warm_up_nor_an_unused_slow_link_hides_a_lists_overload` |
| No warning beside an unused slow link | Each message was allowed its time at the network's slowest port | The time for each byte is fitted to the waits, and that port only bounds it | the same |
| No warning if one message comes much later | One far point flattened the line | Sums are kept for each doubling of the time, and up to a tenth of the messages may be left off the end | `one_late_message_does_not_hide_a_lists_overload` |
| A warning at half load, with a few very large messages | The bound on a random walk took all steps as equal | Each step is as long as its message | `the_queue_behind_one_late_large_message_is_no_overload` |

**Cost.** Sixteen sums for each listed message, where there were six. A short list of very unequal sizes needs a larger overload to get the warning.

**Checked independently.** A warm-up that had drained before the window got the warning. The line must now reach into the window: `an_overload_that_has_drained_before_the_window_has_no_warning`.
The cost is larger than was thought: of 13 lists of 2,000 very unequal messages at a load of 1.2, one has the warning, where eight had. The false ones at 0.8 are gone.
