# A host that was started by hand kept the `partial.json` of an earlier `--until`

**How it showed.** Found by an independent check, by reading. After a later `--until`, it exited with 0 beside the old figures.

**Cause.** Only some hosts write the file, and not the same ones each time. The others left it alone.

**Fix.** They remove one whose `until_ps` is earlier. At first they did not if the folder had the `hosts/N` of another host, which may be writing the new file at that moment, so the old one could stay there.
Now a host makes a bin, looks again, and moves the file into the bin. A host that has written the file removes all bins, and writes it again if it is gone. So however long either is paused, the new file stays.

**Test.** `stores::a_host_that_writes_no_partial_result_does_not_keep_an_earlier_one` and `hosts_that_share_a_folder_keep_no_earlier_partial_result`, and the test in `partial.rs`.

**Cost.** Whoever writes the file lists the folder once more.

**Checked independently.** The file is removed. If its user has edited it, the host exits with 2.
