# A stopped run still computed from zero on other machines

**Found by.** An independent test of the launcher found the first four cases, after [the gathering](relaunch-on-other-machines.md) was built. A reading of the code found the last two.

| case | cause | fix | test |
| --- | --- | --- | --- |
| The launcher's machine was a host, and had every file | Nothing was gathered, and `DIR/hosts` was never offered | It is offered if any former machine is missing | `stops::a_checkpoint_in_the_hosts_folders_…` |
| A signal came while parts were sent at `--until` | The failure to publish skipped the gathering | It gathers all the same | `stops::a_signal_while_the_partial_result_…` |
| The hosts were too few for a last commit | Only a new commit was gathered | The last one is, however old | `stops::a_run_that_stops_without_a_new_commit_…` |
| A launch ended while hosts fetched | A host wrote the record first, and later took it for its whole share | A host looks for each file, and exits if its login ends meanwhile | `stops::hosts_whose_launcher_is_killed_as_they_fetch_…`, `hosts_that_have_the_record_of_a_stop_…` |
| A run on one machine was launched on others | As in the first case | Its checkpoint is offered too | `former_machines::a_run_that_was_stopped_on_one_machine_…` |
| Some hosts had pruned the checkpoint | Each offered one, and the launcher kept to the first offer | Hosts offer all, and the launcher takes one that is whole | `launch::collection::tests` |

**Cost.** Where hosts share DIR and the machines change, new hosts fetch files through their logins that they could have read there.

## Three more ways

An independent test of the launcher found these. In each the run computed from zero.

| how it showed | cause | fix | test in `former_machines.rs` |
| --- | --- | --- | --- |
| A byte of a gathered file was damaged, and the former machines had sound copies | The launcher went by the listing | It reads the files before it decides whom to ask, and names any that is damaged | `a_damaged_file_that_a_launcher_has_gathered_…` |
| Every third machine of the new hosts file was down | Each file went to three fixed hosts | Hosts begin only once every file is on one of them. After 2 s of quiet the launcher deals out what is left (`launch/leftovers.rs`) | `a_gathered_checkpoint_reaches_the_hosts_…` |
| The former machines were booting, and refused the login | A failed login was final | It is tried every 2 s while the last commit's checkpoint is lacking | `former_machines_that_refuse_the_first_logins_…` |

**Cost.** A start that drops machines reads the checkpoint once more. One whose checkpoint went with its machines now waits 40 s before it computes, even if their logins fail at once.

## A file that takes over a minute

An independent test slowed the logins to 90 kB/s, and the launcher gave up gathering while bytes were still coming. A file is one line, and its waits were renewed only by whole lines.
So were those for a partial result, for former machines, and a host's own for its launcher. Each is now renewed by any part of a long line.
The whole case takes minutes, so the project's test is only of what renews the wait: `a_part_of_a_long_line_shows_that_a_file_is_coming_…`.

Such a stop is slower than it need be, since the first host to make an offer is asked for all that it has. Sharing files among their holders did not help, apparently because offers come one by one, and was dropped.

**Hosts started by hand missed it too,** and computed from zero beside it, as an independent test of the operator's tools found. Only `warpsim run` linked it into a host's folder. Now `warpsim host` does as well.
Test: `former_machines::a_host_that_is_started_by_hand_uses_…`.
