# H16: a host outlived Ctrl-C, and some paths of the program started no host

**How it showed.** If one `ssh` hung at Ctrl-C, its host went on to compute the run alone. Over `ssh`, a path with a space started no host, and after the program was installed again none could be restarted.

**Cause.** The order to stop went only down the connections that were open. The path was looked up at each start, when it ended in " (deleted)", and was never quoted.

**Fix.** The launcher logs in afresh to stop each host that has not said that it stopped, and names those that still have not. The path is looked up once. Nothing tells whether a shell reads
the template's words, so tries alternate between the quoted path and the plain one until the host has run.

**Test.** `ctrl_c_also_stops_a_host_whose_connection_hangs`, `the_program_may_have_a_space_in_its_path_and_be_installed_again`.

**Cost.** A stop takes up to 8 s longer if a machine does not answer. A host that no login reaches is only named. The hosts' configuration has a new field.

**Checked independently.** One thing broke, and is mended: a host that had outlived an earlier launcher also outlived Ctrl-C, if the new one had not reached it yet. A relaunch that is stopped now logs in
to those too (`ctrl_c_also_stops_a_host_that_outlived_an_earlier_launcher_and_has_not_been_reached_yet`).
