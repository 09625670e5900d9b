# `--overwrite` removed the old run for one that never began

**Found by.** The project's own records, and an independent test of the operator's tools.

**How it showed.** The new run failed at a full disk, closed ports, an etcd that it might only read, two names for one machine, or hosts that were past `--until`. Neither result was left.
A SIGTERM during the trial of the hosts was ignored for 40 s, and the old run was removed after it.

**Cause.** Removal came after [a trial](refused-overwrite-removes-the-result.md), and no trial shows all that a start does.

**Fix.** The old run's files are renamed into `warpsim-replaced/N`, and removed once the new run has announced a commit or has its verdict (`set_aside.rs`, `overwrite.rs`). The trial stays, since it refuses in seconds what a launch would retry for minutes. It now heeds signals, and says that it waits.

| the command ends | what is left | what follows |
| --- | --- | --- |
| killed during a move, either way | `warpsim-replaced/moving` | the next `run` or `host` moves that back |
| killed before any record or verdict | both runs | the same job goes on; any other puts the old run back first |
| killed after a record | both runs | the record may have been announced, so the new run stays. The old job with `--overwrite` gets its run back |
| killed during the removal | a part of the old run, without its verdict | the next commit or verdict removes it |
| failed, with no commit | the old run | a launcher also logs in to each machine, to put that one's back |

A host does not put its disk's run back when it fails, since its launcher may start it again. Hosts' and launchers' folders are renamed whole, because one with a new inode counts as a copy.

**Tests.** In `folders/overwrite.rs`: `the_old_run_is_put_back_whichever_write_of_the_new_one_fails`, `either_command_goes_on_after_an_overwrite_was_killed_at_any_rename`, `a_signal_ends_the_wait_for_a_login_and_leaves_the_old_run`.
In `cluster/site_etcd.rs`: `overwriting_removes_nothing_if_etcd_may_only_be_read`, and the launch that follows it.

**Cost.** The disk must hold both runs until the first commit, or for `--sequential` until the result. A launch that fails spends up to 15 s on the further logins.

**Checked independently.** A stop by a signal counted as a failed start, so a checkpoint that had no `commit` line was removed, and a requeued job never got on. Both runs now stay: `a_signal_keeps_both_the_old_run_and_a_checkpoint_that_has_no_commit`.
After a killed launch, the refusal of the old command advised a Ctrl-C that would commit the new run. It now says where the old one is.

Worse, a launcher with an empty folder had its hosts give up their checkpoints, though those could be of its own scenario's earlier commits. A disk now notes which launch made its run anew, and gives up no other's: `a_launch_that_is_refused_removes_none_of_its_scenarios_earlier_commits`.
Hosts also removed the old run at their own first commit, with their launcher dead. They now wait for its word, or for the run's end. And the last logins ignored a second Ctrl-C.
