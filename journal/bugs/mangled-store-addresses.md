# A store's address that had lost a part was not refused

**Found by** an independent test of the connectors, as leads.

**How it showed.** Python's `Path` makes `s3:/bucket/runs` of a URL. That became a local folder, so nothing outlived the machine. An S3 endpoint that was empty, or had no scheme, was waited for without end.

**Cause.** Whatever had no `://` was a folder's name. And the client's error for such an endpoint looks like one that may pass.

**Fix.** Both are refused with status 2. etcd's addresses need no scheme, so they can't have this.

**Tests.** `a_url_with_a_password_or_an_unknown_scheme_is_refused_and_not_repeated` and `an_endpoint_that_is_empty_or_has_no_scheme_is_refused_by_name`.

**Cost.** A folder such as `s3:/runs` needs `./` before it.

**Checked independently.** `gs:/…` and an endpoint with a stray space still got through, and are now refused. Under `--sequential` a bad endpoint only gets a warning, since the store is not needed unless a signal comes.

**Not built.** `AWS_CA_BUNDLE` is not read. The reference now names `SSL_CERT_FILE`, which is.
