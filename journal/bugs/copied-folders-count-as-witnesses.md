# Old copies of other hosts' folders stood in for their machines

**How it showed.** Found by an independent tester of the operator's tools. The folders of four hosts were copied to the fifth machine, for `verify`. The run went on, that machine went down at 38 µs, and the
others committed 78 µs. Started on that machine alone, the run announced 48 µs, though no disk had been lost.

**Cause.** Under another hosts file, every folder in `DIR/hosts` counted as a witness for the machine that it was once on, however old it was.

**Fix.** Before a host takes any folder over, it compares each copy with the folders on its disk that are no copies. If one of those knows a later etcd, or has two later records, the copy's `etcd.json`
says from then on that it is no witness. Copying the folder afresh ends that. A whole `DIR` that has been copied or restored counts as before.

**Tests.** `floors::old_copies_of_other_hosts_folders_do_not_stand_in_for_their_machines_but_fresh_ones_do` and `nor_do_copies_that_were_made_while_the_run_went_on`.

**Cost.** `etcd.json` has one more field. If folders are gathered on a machine whose host had gone on alone, cut off from the rest, commits wait there, and the notice says what to do.

**What is left.** A copy that nothing on its disk shows to be old, such as one made just before that machine went down, is byte for byte a folder that was gathered after the run had stopped. It counts as a disk that has come back old.
