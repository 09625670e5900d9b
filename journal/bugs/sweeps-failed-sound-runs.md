# Sweeps failed sound runs, or said the wrong thing of them

**Found by** independent tests of sweeps and of the Python package, and for the cgroup a reading of the code.

| how it showed | cause | fix |
| --- | --- | --- |
| One bad machine failed every run while two sound ones were logging in. | "On all machines" counted only those that answered just then. | A run waits for a machine that has been away for under two minutes. Others go before it. |
| A machine's second silence was waited out for 30 s, and its third for 60. | The doubling was never undone. | A finished run undoes it. |
| A lone sweep said that other processes had its runs. | It counted the word `unfinished`, which is also an outcome. | It counts the runs that have no verdict. |
| Every run failed in a folder that begins with a dash. | The name was passed as a word of its own. | `--out` and `--from` are joined to their values, and such a scenario gets `./`. |
| Varied booleans came back as text. | Only numbers and strings kept their type. | Booleans do too. |
| Python's design with `faults.0` to `faults.10` was refused. | Quoted keys were applied in alphabetical order. | They are applied in the order given. |
| Python did not warn that a run was past `until="2e-05s"`. | Its pattern had no exponent. | It has. |
| A job's limit on memory was not seen. | Only the root cgroup was read. | The sweep uses the runtime's reader, which follows the process's own cgroups. |

**Test.** `folders/studies.rs`, `runs_that_fail_on_the_only_host_that_answers_wait_for_one_that_is_away`, `a_host_that_finishes_a_run_is_given_up_as_soon_as_at_first` and `test_until_warns_if_its_folder_is_past_that_time`. The reader of cgroups has its unit test, but no sweep was tried in one.

**Cost.** A run that fails everywhere is called `failed` up to two minutes later, if a machine is away.
