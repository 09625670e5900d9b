# L16: a signal saved less than was promised

**How it showed.** SIGTERM to every process of `--hosts 3`, outside Slurm, lost all work since the last commit. After a reconnect, a move or a
recovery, a run stopped at a commit from before the signal. The documents and the checker had been given exceptions for both.
A signal to every host that was up was ignored if most were down (Q7).

**Cause.** Hosts, workers and the launcher of a hosts file caught SIGTERM only in Slurm. Any `started` line, a replayed one too, set back the time that the last commit had to reach.

**Fix.** All of them catch it everywhere. The time to reach is the progress at the signal, and nothing lowers it. Hosts are started again whatever ended them.
A minority's signal stops the run if all other hosts were down when it came, and are still down 5 s later. The exceptions are gone from the documents and from `faults/`.

**Test.** `sigterm_to_every_process_brings_a_commit_outside_slurm_too`, `work_that_a_new_epoch_threw_away_is_done_again_before_the_run_stops`,
`a_started_line_that_is_replayed_after_a_reconnect_does_not_set_the_run_back`, `a_signal_to_every_host_that_is_up_stops_the_run_unless_another_comes_back`.

**Cost.** SIGTERM to the launcher of a hosts file now stops the run; SIGHUP and SIGKILL leave its hosts at work. A worker ignores SIGTERM. A stop during a recovery takes
longer, up to the 60 s. Its checkpoints on the way are saved, but only the first that falls short is announced, so that it still prints three commits at most.

**Checked independently.** It held with SIGTERM to the hosts alone, to every process again and again, just before all hosts were killed, at `--until`, with two hosts of five paused, and while the launcher
could not record commits for 15 s. A signal to the only host that was up stopped the run.
