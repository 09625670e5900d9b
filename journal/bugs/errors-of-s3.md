# Errors of S3 were sorted wrongly

**How it showed.** Found by an independent test of the outside services. Five seconds of 404 ended a run. Ten of 503 stopped a moved run's commits for good, and an outage ended a what-if. An `http://` endpoint was waited for without end, paths were percent-encoded, and a bucket without `DeleteObjects` kept every checkpoint in silence.

**Cause.** Any 404 counted as a missing file. Requests to other parts of the store, and those of a what-if, were made once. Errors of removals were dropped. The rest were defaults of the client.

**Fix.** A file is missing only if a listing lacks it too. Those requests are repeated. A wrong bucket, key or region ends a run at its start, by name. Files are removed one by one, and a failure is reported once.

**Test.** `s3` in the cluster suite, against a small server of its own.

**Cost.** A listing for each file that is missing, and a request for each that is removed, twenty at a time. A what-if that waits for its store answers no signal meanwhile, for two minutes at most.
