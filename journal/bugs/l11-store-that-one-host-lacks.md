# L11: commits were announced that the store lacked

**How it showed.** One of three machines had not mounted the `--store`. Its host made the folder on its own disk, and commits went on.

**Cause.** A checkpoint counted as stored once each writer said so.

**Fix.** Before a commit is recorded, the leader and one host on another machine each list the store, and must see every file and piece.
If one does not within 2 s, the epoch fails and blames the writer and the host that looked, or only the latter if it sees nobody
else's file. The host that is blamed most sits out, as with a firewall, and commits resume.

**Test.** `stores::commits_are_in_the_store_though_one_machine_has_not_mounted_it`, in the cluster suite, for a leader and for a follower.

**Cost.** Two more listings for each checkpoint, and a new kind of failure in the protocol. A sound host may sit out once when only two work.
A machine that works alone, as it may with the site's etcd, has nobody to compare its store with.

**Checked independently.** Two machines of five without the mount, the leader's among them: both were left out, and commits were in the
store. See W8 for a launcher without it.
