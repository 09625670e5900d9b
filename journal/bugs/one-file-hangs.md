# A call on one file could hang for ever

**How it showed.** It was found by reading. With a library that hangs one write of a piece, one read of a checkpoint file or one sync of a table, the run never got any further.

**Cause.** Only the disk's probe, listings and records had deadlines.

**Fix.** A host's reads and writes of pieces, checkpoint files and tables have one too (`cluster/src/storage/hangs.rs`), and are named after 5 s. It is counted in answers to the probe, so that a
pause or a disk that is silent as a whole condemns no file. A read that is overdue is passed over like one that fails. A write ends the epoch, and its host is quarantined for as long as it has hung.
The leader's try at publishing goes on beside the next epoch, since it may only be slow. A process that works alone, such as a sequential run, has no probe, and says what it waits for.
That wait has no deadline, on purpose: nobody could take over, and a sequential run that gave up would lose all its work. It goes on once the file answers, and Ctrl-C ends it
(`a_run_goes_on_once_a_hung_file_answers_unless_it_is_interrupted`).

**Test.** `hung_files.rs`, in the cluster suite.

**Cost.** A new kind of failure in the protocol. Each hang takes 30 s and 1 s for each MB, doubling each time, and leaves a thread behind. A host on which every write hangs
costs that again each time that it is let back in, so up to half of the run's time, in ever longer spells. If commits need a host, they stop while it is out. A disk that syncs a byte promptly and moves less than 1 MB a second may lose an epoch, or a sound copy, before the deadline has grown.
A try at publishing that another overtakes leaves a hidden draft, until the next `warpsim run` in that folder.

**Checked independently.** Two things broke, and are fixed. If a new epoch began while the leader's tables hung, the run never ended, since the failure named the old epoch: `another_host_publishes_if_the_leaders_tables_hang_and_a_new_epoch_has_begun`.
On a store that took 40 s for each file, only one host in each epoch learnt to wait longer, so ten hosts had no commit in 260 s. Now a call that takes half of its time doubles the deadline, and they commit in 70 s:
`a_slow_call_that_is_cut_short_leaves_the_next_more_time_and_a_quick_one_does_not`. Two tries at publishing at once spoilt nothing. The simulation now has this failure: `commits_go_on_after_files_have_hung_on_any_hosts`.
The deadline doubled only three times, so below 125 kB a second a large file was never stored. Now it has no limit, and each record takes one of the later doublings back:
`the_deadline_grows_until_the_slowest_call_fits_and_stays_so` and `hangs_with_records_between_do_not_put_the_deadline_off_for_ever`.
A further check ran real stores that took 250 s for each file with one host, and 70 s with three. They committed after 12 and 5 minutes.
