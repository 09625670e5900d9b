# A renamed folder computed from zero, and left its hosts running

**How it showed.** An independent test of the launcher closed its terminal, renamed the folder and gave the same command. A second one found that a `--launch` with `{index}` asked later machines under the wrong numbers, so commits went back.

**Cause.** The launcher's list and the notes had only machines' names. The path was today's, and the number was made up.

**Fix.** Both hold [places](../places.md), and every place that a launch does not use is asked.

**Test.** `no_change_of_path_login_or_order_loses_a_commit_or_leaves_a_host_behind`, `the_hosts_of_a_renamed_folder_are_stopped…` and `an_old_launcher_asks_the_later_machines…` in `crates/warpsim/tests/cluster/places.rs`.
