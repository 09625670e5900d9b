# L10: one failed read deleted the only checkpoint

**How it showed.** One `open` of an intact checkpoint file failed with ESTALE. The run deleted the file and computed everything again.

**Cause.** `replication::get` took any error on a host's own disk for damage. Other errors were taken for absence: `object_store`
leaves a file out of a listing if its `stat` fails, and the stores' readers dropped failed listings.

**Fix.** Only a bad checksum is damage, and only "not found" is absence. A store in a folder lists names itself, and tries a failed
read or listing again for 2.6 s. A file that stays unreadable while its folder can be listed is left out of that process's inventories, and
is not removed. `records.rs`, `Folder::all` and the moving of files pass their errors on.

**Test.** `failing_calls::a_run_resumes_though_a_read_or_a_listing_fails_once` and
`a_checkpoint_that_stays_unreadable_is_computed_again_and_not_deleted`, in the cluster suite.

**Cost.** The first unreadable file on a disk delays a recovery by 2.6 s, and each further one by 0.1 s. A file that is passed over
is not tried again until its host restarts.

**Checked independently.** On S3, one object that was refused, as an archived one is, held up its run and every new one until the host
gave up. It is now passed over if listings work: `an_object_that_s3_refuses_is_unreadable_unless_it_refuses_listings_too`. One that
fails otherwise is waited for.
