# The first user of a store shut all others out of a scenario

**How it showed.** Found by an independent tester of the operator's tools. In a store that all may write in, a second user's run of the same scenario was refused with "Permission denied".

**Cause.** The two folders above the runs' own parts were made with the first user's umask.

**Fix.** They are made as open as the store's own folder, with its group, and sticky. Only its user can write in a run's part. But the first user owns those two folders, and so can move a colleague's part away, and with it the store's record of that run's commits.

**Test.** `other_users::colleagues_share_a_store_that_all_of_them_may_write_in`.

**Cost.** A run that is killed between making such a folder and opening it up leaves it closed, until its user changes that.
