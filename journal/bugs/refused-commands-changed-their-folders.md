# A refused command had already changed its folder

Independent tests of sweeps and of the operator's tools found the first four. The law in `crates/warpsim/tests/folders/refusals.rs` found the fifth.
That gives nine commands with eleven mistakes each in seven kinds of folder, and compares every file and folder after each status 2.

| how it showed | cause | fix |
| --- | --- | --- |
| A sweep whose port was taken had replaced `sweep.json`, so the running sweep's table had none of its runs. | It listed its runs before it listened or logged in. | A sweep or a search reaches its machines first. |
| `--overwrite` removed an estimate and was then refused, and replaced one of a sweep's. | Estimates had a removal of their own. | An estimate is checked, set aside and put back like any run. |
| An `--overwrite` that ran out of threads left the old run aside. | The process exited where it was, as it does without memory or at a stuck handler. | Those exits share one function. It replaces the process with one that only sees to the folder, since the first has the locks and no threads. |
| `join` removed the empty folder that it was given. | It removed two levels, whoever had made them. | `Made` knows which were not there. |
| A bad `--store` or `--launch` left a claimed folder, which then refused a corrected scenario. | The store was opened, and hosts were started, after the claim. | A host, or a run that resumes, opens its store first. A run that is refused in a new folder removes what it has made. |

For a new folder, trying every login and service first was the other way. That would double the logins of each launch, and refuse what is now waited for.

**Tests.** Those of `refusals.rs`, and `a_finished_sweep_lets_a_waiting_machine_go_and_that_leaves_the_folder_it_was_given`.

**Left.** A launch that its hosts refuse leaves `launcher/` in the folder of a stopped run, which resumes all the same. The expected failure is `a_launch_that_its_hosts_refuse_changes_no_byte_of_a_stopped_run`.
A refusal that needs results, such as a search's of a job that ends too soon, comes after the runs that show it.
