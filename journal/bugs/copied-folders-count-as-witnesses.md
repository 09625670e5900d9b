# Old copies of other hosts' folders stood in for their machines

**How it showed.** Found by an independent check. The folders of four hosts were copied to the fifth machine, for `verify`. The run went on, that machine went down at 38 µs, and the
others committed 78 µs. Started on that machine alone, the run announced 48 µs, though no disk had been lost.

**Cause.** Under another hosts file, every folder in `DIR/hosts` counted as a witness for the machine that it was once on, however old it was.

**Fix.** A folder that came as a copy remembers that in its `etcd.json`. It is no witness if a folder on the same disk knows of a later etcd of that hosts file, or if one that is no copy has made two later records
under a hosts file that the copy has had. What has been recorded sequentially, or under another hosts file, does not count. Copying the folder afresh ends that.

**Tests.** `floors::old_copies_of_other_hosts_folders_do_not_stand_in_for_their_machines_but_fresh_ones_do`, `nor_do_copies_that_were_made_while_the_run_went_on`,
`nor_do_copies_that_were_made_just_before_an_epoch_ended`, `nor_do_copies_that_a_run_on_that_machine_has_once_taken_over` and `fresh_copies_still_do_though_their_machine_has_recorded_more_by_itself`.

**Fixes that failed.** At first any two later records made a copy outdated, and a copy was known only until a host took it over. An independent check stalled a sound run by the first, with two sequential commits, and took a commit back by the second.
Then only records of the copy's own epoch counted, and another check took commits back by ending that epoch. A third did so by one start with a wrong hosts file
(`nor_do_they_once_that_machine_has_been_started_with_a_wrong_hosts_file`), and stalled a sound run by one start with no peers. A fourth found that the mend missed a host which then returned to the same etcd:
`nor_if_its_host_then_returns_to_the_same_etcd`. Nobody has attacked that last mend.

**Cost.** `etcd.json` has three more fields. A fresh copy of a machine that had fallen behind looks outdated too, so more of the others are needed.

**What is left.** A copy that nothing on its disk shows to be old, such as one made just before that machine went down, is byte for byte a folder that was gathered after the run had stopped. It counts as a disk that has come back old.
