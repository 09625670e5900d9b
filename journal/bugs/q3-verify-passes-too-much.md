# Q3: `verify` passed what it had not looked at

**How it showed.** It passed a tampered `partial.json`, and a stopped run whose checkpoint files were all gone. It ended with
status 2 on an empty folder, and others could read its replay's tables.

**Cause.** It compared only records and the verdict, and its temporary folder had the usual mode.

**Fix.** It compares `partial.json` with the replay at its `until_ps`. It objects if hosts recorded commits of an unfinished run
and no checkpoint file is there, unless a store or a launcher's machines may have them. An empty folder gives status 1. Its
temporary folder, and `report`'s, are private.

**Test.** `folders/verify.rs`.

**Cost.** A host that uses `--store` leaves an empty file, `uses-store`. Each host also lists the run's hosts in a file, `peers`. A checkpoint of which
only some files are gone still passes if some hosts' folders are not there, since the rest rightly hold only a part.

**Checked independently.** It passed a lone host's folder that had lost its last checkpoint or its rows, and now objects:
`a_lone_hosts_last_checkpoint_must_be_whole`.
A second check, on live runs, what-ifs and folders that had had a store or more hosts, found no false objection.

With several hosts it noticed only the loss of all files. Now the last commit must be whole wherever all hosts have their folders: `the_last_checkpoint_of_several_hosts_in_one_folder_must_be_whole`,
and `rot::verify_objects_to_lost_files_where_all_hosts_have_their_folders` in the cluster suite.

A third check found no false objection with several hosts: running, stopped, finished, resized, relaunched, with one folder wiped, or finished with `hosts` removed.
