# W3: another scenario's tables were published with status 0

**How it showed.** A user removed a folder whose hosts had outlived their launcher, and started another scenario in it. The old
hosts published there. With no process alive, a run also adopted tables whose `job.json` was gone, if its own checkpoints were
beside them.

**Cause.** A folder was checked once, at the start, and used by its path from then on. A host's `completion` did not say whose it
was.

**Fix.** `claim.rs` holds the one rule. A `Claim` is confirmed before anything is published, fetched, sent or taken for the run's
result, and a host that sees `job.json` become another's stops. Checkpoints and `completion` are in a folder named for the
scenario and the build. A verdict or tables without a readable `job.json` are never adopted.

**Test.** `folders/other_runs.rs`: `a_host_whose_folder_has_become_another_runs_publishes_nothing_in_it`,
`tables_whose_job_is_gone_are_not_published_with_another_scenarios_result`.

**Cost.** A finished run whose `job.json` is lost is refused. A folder that is replaced and claimed in the instant between a
confirmation and the next rename is not noticed.

**Checked independently.** Folders were removed, moved and reused under live runs. Another scenario was safe. The same scenario was not: the old
hosts went on committing by path, and a new run with an earlier `--until` answered with their later time. Now a host looks at its lock's
file before each action on its disk (`cluster/src/tenancy.rs`). It stops if that is another's, or if it is gone and so is the launcher.
Tests: `a_host_that_outlived_its_launcher_stops_when_its_folder_is_removed`, `a_run_stops_if_its_folder_is_removed_and_its_scenario_is_begun_afresh_there`.
That check costs availability. A host with no launcher stops if only its own disk is wiped, and any host stops if its folder is replaced by a copy.

A second check found that a run which is still attended went on committing with no lock, so a new run stopped it and answered with its time.
It now locks the folder again before such a commit: `a_run_that_commits_again_in_a_folder_that_was_removed_keeps_other_runs_out`.

Once it had ended, those commits still answered an earlier `--until`. A host can't tell removal from a lost disk, after which it must go on, and its commits must stay.
So whoever makes the folder anew marks it first (`hosts/remade`, in `cluster/src/run_folder/removal.rs`), and an `--until` before a marked folder's commit or verdict is refused with
status 2: `folders/removal.rs`. That costs a run whose disk really was wiped under it the same refusal, in place of its last commit.

**Checked independently.** Moving the folder, a host's or the launcher's under seven runs let no second run in.

**Checked independently.** A run left no mark if the removal fell between its look and a record, and it was then killed. The next command now knows such a record by the
half-made store around it, and marks the folder: `a_last_record_that_came_just_after_a_removal_answers_no_earlier_until`.
A copy that had lost its empty folders and its hosts' locks looked the same, and was refused too. Now every host's folder is made with its note `inode`, which such a record lacks:
`a_copy_that_has_lost_its_empty_folders_and_its_locks_is_not_taken_for_one_that_was_removed`. A launcher's folder was told only by its `secret`, so a copy that lacked that too was still refused an earlier `--until`.

**Checked independently.** Folders, their contents or their `hosts` were removed under plain and launched runs, and each was marked. A removal takes `inode` with the lock.
The refusal of that copy was wrong, since a run that is past its `--until` should print its last commit, and a colleague can't copy the secret.
Now the launcher's folder is made with an `inode` note too: `a_copy_of_a_launched_run_without_its_secret_is_not_taken_for_one_that_was_removed`.

**Checked independently.** Another user copied a launched run from a group's folder, without its secret and its empty folders. The copy answered an earlier `--until`, and ran to its end. The launcher's note held.
