# Signals did nothing while nobody read a run's output

**How it showed.** Found by an independent check. With a full pipe on standard output, SIGTERM brought no checkpoint and no exit.

**Cause.** The thread that prints is the one that follows signals.

**Fix.** It waits for room only until a signal comes. From then on it keeps the lines that do not fit, and writes them when the run has stopped, for up to 60 s (`warpsim/src/outlet.rs`). The bar is not drawn on a terminal that is stopped.

**Test.** `preemption::a_signal_brings_a_checkpoint_while_nobody_reads_the_output_and_no_line_is_lost`.

**Cost.** Each line to a pipe or a terminal takes two more system calls. A reader that stays away for those 60 s loses the last lines.

**Checked independently.** That found these gaps.

- A commit that had piled up before the signal was taken for the one to stop at, so `preempted` named one that was 14 s old. What has piled up is now read first, for 2 s at most, and its progress counts.
  Tests: `a_commit_that_piled_up_before_the_signal_is_not_the_one_to_stop_at`, and `a_launcher_reads_what_has_piled_up_before_it_asks_for_a_last_checkpoint`.
- A run that had finished dropped its `done` line in silence, with status 0. It now says so, and exits with status 1.
  Test: `a_run_that_has_finished_fails_if_a_signal_makes_it_drop_its_last_lines`.
- A terminal whose other end had stalled took a part of a line or of the bar, and blocked the write, since only a pipe that has any room has room for 4 KiB. A pseudoterminal is now opened anew, for writes that can't block, and the bar is drawn that way too.
  That takes two more descriptors. A serial line, or a terminal that can't be opened, is written as before. Test: `a_signal_brings_a_checkpoint_on_a_terminal_that_fills_up_in_the_middle_of_a_write`.
