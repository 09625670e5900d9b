# One host's folder answered for all hosts of its machine

**Found by.** An independent test of the operator's tools. Six hosts on three machines each had a folder of their own. Two that had fallen behind went on under another hosts file, counted as four, and took commits back.

**Cause.** Each folder noted its machine's number of hosts, which holds only if those share `--out`.

**Fix.** A folder notes its own host. Where hosts share `--out`, all their folders are read, so the count is as it was.

**Test.** `floors::a_hosts_folder_does_not_answer_for_another_host_of_its_machine` in the cluster suite.
