# A checkpoint that nobody had asked for was taken for lost

**Found by** an independent test of the launcher.

**How it showed.** In five ways a launch computed from zero, though sound copies were within reach. In a sixth, a copy of a folder took its original past `--until`.

| case | cause | fix |
| --- | --- | --- |
| One read of `machines.json` fails, or a bit of it flips | Any error meant a run that had had no machines. | The list has two copies, which are read together. One that fails is named. If neither can be read, the launch tries for 5 s and then fails. |
| The folder is moved to another disk, and a login is slow | That looks like a copy, which stopped no host. The hosts pruned what they had offered. | A copy stops its original's hosts if the original has left that path and is not logged in. Offers are renewed for as long as hosts go on, up to 40 s. |
| Machines are added, and the former disks are full or read-only | A listed machine was trusted to serve its files. | A launch that adds places asks the former ones, and fetches from any that can't take its note. A launch that would begin by computing again while a host fails starts over, and fetches from all. |
| The former machines come back after 40 s | They were asked only once. | Likewise it starts over once it reaches a machine that had not answered. |
| A signal comes during the search | The search ended as if it had found nothing. | The launch stops. |
| A copy asks its original's machines | It left a note there, which the original obeyed. | It leaves none at a path where its original still is. |

A checksum in the list would only name the damage. A second copy also keeps the former path.

**Tests.** In `cluster/places.rs`, from `a_renamed_folder_resumes_whatever_has_become_of_one_copy_of_its_list_of_machines` to `a_renamed_folder_asks_the_machines_that_come_back_late`. All eight fail without the fixes.
Two tests in `cluster/former_machines.rs` that alter the list now alter both copies, and demand the same.

**What is left.** If both copies of the list are damaged, they are named and the former paths are forgotten. Once a launch has committed, it no longer starts over for a failing host's files.
A copy that must ask the machines of an original that has gone on takes that one's last commit for its floor.

**The first fix left hosts running,** as an independent test found. A launch that only added a machine stopped at once at a signal during its logins, and so stopped no host of a killed launcher.
It now does that only if the places that it leaves out may have the only copies, and names those that it has not reached. The test is `a_signal_while_a_replaced_machine_is_asked_stops_the_hosts_of_the_others`.
