# After a rebuild, a run with `--etcd` called a sound model not deterministic

**How it showed.** Found by an independent check. A model was edited and rebuilt, and DIR was removed, as the refusal advised. Each try then exited with 1,
since the digest of a checkpoint differed from the one in the site's etcd.

**Cause.** Folders and stores say which build wrote them. The key in etcd did not.

**Fix.** The key ends with the build's hash.

**Test.** `site_etcd::another_builds_commit_there_is_not_taken_for_the_runs_own`.

**Cost.** The key has changed, and each build leaves a small one of its own in the site's etcd.

**Checked independently.** Only by reading.
