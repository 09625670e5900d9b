# A password in a URL reached messages and logs

**How it showed.** Found by a reading of the code. Errors and logs name `--store` and `--etcd` as they were given. `--etcd ftp://…` was accepted, and never committed.

**Cause.** Neither URL was checked, though neither service takes credentials there.

**Fix.** Both are checked as the command line is read, and one that is refused is not repeated.

**Test.** `a_url_with_a_password_or_an_unknown_scheme_is_refused_and_not_repeated`.

**Cost.** An `--etcd` URL with a user in it, which was ignored, is now refused.
