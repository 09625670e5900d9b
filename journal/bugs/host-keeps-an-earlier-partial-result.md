# A host that was started by hand kept the `partial.json` of an earlier `--until`

**How it showed.** Found by an independent tester of the operator's tools, by reading. After a later `--until`, it exited with 0 beside the old figures.

**Cause.** Only some hosts write the file, and not the same ones each time. The others left it alone.

**Fix.** They remove one whose `until_ps` is earlier. They do not if the folder has the `hosts/N` of another host, which may be writing the new file at that moment.

**Test.** `stores::a_host_that_writes_no_partial_result_does_not_keep_an_earlier_one`.

**Cost.** None. Where a folder is, or once was, shared and none of its hosts writes the file, the old one stays, and its `until_ps` tells its time.

**Checked independently.** The file is removed. If its user has edited it, the host exits with 2.
