# Python read other files than the program, through a link

**How it showed.** Found by an independent check. If a scenario's file was a symbolic link, `warpsim run` read the trace beside the link, and Python the one beside its target. Both succeeded.

**Cause.** `Scenario.load` resolved the whole path.

**Fix.** It resolves only the folder, and keeps the file's own name.

**Test.** `test_a_scenario_that_is_a_link_reads_the_files_beside_the_link`, in `python/tests/test_package.py`.

**Cost.** The default folder of such a scenario is named after the link.
