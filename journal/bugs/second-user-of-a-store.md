# The first user of a store shut all others out of a scenario

**How it showed.** Found by an independent check. In a store that all may write in, a second user's run of the same scenario was refused with "Permission denied".

**Cause.** The two folders above the runs' own parts were made with the first user's umask.

**Fix.** In a folder, each user has those two folders of their own: the first one's name ends with the user's number. A what-if also reads those of its parent's owner.

**A fix that failed.** At first they were made sticky, and open to all. An independent check showed that their owner could then move a colleague's part away, and so take back a commit whose hosts' disks were lost. Another check found that a user in a rootless container has another number, and so lost sight of their part. The number is now the one outside the container:
`a_user_who_has_another_number_in_a_container_resumes_from_their_own_part_of_a_store`. A third check hid that too, with two nested namespaces, so a folder of the job that the user owns now counts whatever its number. A fourth made the store unlistable, so the number inside the container is tried by name too, which nobody has attacked. Two users who both start in such containers may want one name, and the second is refused.

**Tests.** `other_users::colleagues_share_a_store_that_all_of_them_may_write_in`. `a_run_neither_writes_in_nor_resumes_from_another_users_part_of_a_store` used to accept another user's folders above a part, and now demands that they are refused.

**Cost.** The layout of a store's folder changes. Another user who makes a folder of that name first had the run refused with status 2, [until that was mended](limits-of-folders-and-locks.md).
