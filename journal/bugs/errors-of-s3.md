# Errors of S3 were sorted wrongly

**How it showed.** Found by an independent test of the outside services. Five seconds of 404 ended a run. Ten of 503 stopped a moved run's commits for good, and an outage ended a what-if. An `http://` endpoint was waited for without end, paths were percent-encoded, and a bucket without `DeleteObjects` kept every checkpoint in silence.

**Cause.** Any 404 counted as a missing file. Requests to other parts of the store, and those of a what-if, were made once. Errors of removals were dropped. The rest were defaults of the client.

**Fix.** A file is missing only if a listing lacks it too. Those requests are repeated. A wrong bucket, key or region ends a run at its start, by name. Files are removed one by one, and a failure is reported once.

**Test.** `s3` in the cluster suite, against a small server of its own.

**Cost.** A listing for each file that is missing, and a request for each that is removed, twenty at a time. A what-if that waits for its store answers no signal meanwhile, for two minutes at most.

**Checked independently.** Ending at a wrong key broke two things. A launched host with a stale key joined an epoch, exited, and was started again: 9 epochs in 45 s, where 0.2.0 had 2. And a spare, which had made no request yet, took a passing refusal for a wrong key.
Now a host lists its part of the bucket once before it joins the others, and that answer counts as the store having worked. It costs one request at the start, and 5 s at most.
Tests: `a_host_with_a_wrong_key_exits_before_it_meets_the_others` and `a_host_that_has_stored_nothing_yet_waits_out_a_refusal_of_the_key_that_it_started_with`.

The client reads no profiles, and the documents promise only variables. A run that has `AWS_PROFILE` and no key now says so: `a_run_says_that_it_reads_no_profile`.

**Checked independently.** A file that was refused twice within milliseconds counted as archived, so a second of scattered 403s cost a checkpoint. It is now tried six times in 2.6 s, and only if no listing between them is refused:
`a_checkpoint_is_not_given_up_because_a_few_reads_of_it_are_refused`.
