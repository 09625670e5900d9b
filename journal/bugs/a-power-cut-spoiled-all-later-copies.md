# After a power cut, all later copies of a dealt run's checkpoint were useless

**How it showed.** It was found by reading, and then reproduced. The machine of a `sweep --listen` lost power, and the sweep was started again.
Much later a run's machine died, and the run began again from zero. The guide promises a loss of a minute at most.

**Cause.** A shelf syncs nothing, since whoever takes a copy checks it. But rows that a shelf lists are not sent again, and every later checkpoint needs them.
A power cut can leave the list, and empty the files. Each later copy was then reported as made, and could not be loaded.

**Fix.** The list has each file's length. A copy with a file that is short or missing counts as none, so the next is sent whole.
Syncing each file would also have saved the copy that the power cut met. That was not chosen, since the sweep's disk takes the copies of many machines, and the cost could not be measured there.

**Test.** `rows_that_a_power_cut_has_taken_from_the_sweeps_copy_are_sent_again` in `crates/warpsim/tests/queue/joining.rs`.

**Left.** A file that changed and kept its length was found only when the copy was taken. [That is fixed too](dealt-runs-lost-their-work.md).
