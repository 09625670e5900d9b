# A run on a slow S3 never committed

**How it showed.** Found by an independent check. With a checkpoint of 38 MB and a bucket that took 1.1 MB/s, each upload was dropped after 30 s and sent again, for ever.

**Cause.** S3's client gives a whole request 30 s. The run's own deadline for a file, which doubles, could not stretch that.

**Fix.** A request is given up after 30 s without an answer, and a download goes on while bytes arrive. A file of over 1 MiB is written through a second client that waits for an hour, so the run's own deadline decides. `AWS_TIMEOUT` still overrides both.

**Test.** `bucket::tests::a_large_file_may_take_longer_than_a_silent_bucket_is_waited_for`, in the store's crate.

**Cost.** A large upload whose connection falls silent now costs a recovery, where the client used to try again by itself.

**Second fix.** A file was sent in one request, which S3 limits to 5 GB. One of over 64 MiB now goes in parts: `a_file_that_is_too_large_for_one_request_is_sent_in_parts`, against a stand-in for S3.

**Third fix.** An upload that a deadline or the end of an epoch cut short left its parts in the bucket. It is now aborted whenever it is dropped: `an_upload_that_is_given_up_has_its_parts_removed`.
A process that dies or exits in an upload still leaves them (`an_upload_that_a_crash_has_cut_short_has_its_parts_removed_by_the_next`, an expected failure).
S3's client has no call that lists uploads, and a listing would not show whether another start is still sending one. The bucket's own rule removes them.
