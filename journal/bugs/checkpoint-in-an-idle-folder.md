# A checkpoint in another host's folder on the same disk was passed over

**How it showed.** Found by an independent test of the operator's tools. A shared folder was restored on one of five machines, and the run computed from zero. So it did after `--sequential --until`, if that machine was not listed first.

**Cause.** A host reads only its own folder, and those that it can show to be orphans.

**Fix.** A host whose epoch lacks the last checkpoint links the files of idle folders on its disk, and ends the epoch if it has gained any. A sequential run also marks its folder as this machine's.

**Test.** `a_shared_folder_that_only_one_machine_still_sees_gives_all_its_hosts_files` and `a_sequential_runs_checkpoint_is_found_though_its_machine_is_not_listed_first`.

**Cost.** One more epoch in that case. It needs locks and hard links.
