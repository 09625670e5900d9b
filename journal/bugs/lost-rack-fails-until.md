# With `--store`, the loss of a rack left `--until` without `partial.json`

**How it showed.** Found by an independent check. Nine hosts were listed in turn over three racks, one rack was down, and the launcher had not mounted the store. The run committed `--until`, and then exited with 1.

**Cause.** The three hosts that send the launcher a part were chosen by their lines in the hosts file, whether they were up or not.

**Fix.** They are chosen among the members of the last epoch.

**Test.** `stores::a_launcher_without_the_store_writes_the_partial_result_though_every_third_host_is_down`.

**Cost.** None. If all three die between the commit and the sending, the command still fails, and works when it is given again.

**Checked independently.** `partial.json` was right in six launches with three or four of nine hosts down.

**Second fix.** The launcher now starts the hosts again, twice at most, if the parts have not come: `hosts_that_end_before_they_have_sent_the_partial_result_are_started_again`.
