# Credentials that `etcdctl` takes did not work

**How it showed.** Found by an independent test of the outside services. Empty `ETCDCTL_*` variables counted as set. With a user's certificate of version 1, or a server's that signs itself, the run never committed.

**Cause.** The TLS library refuses both kinds, and every failure counted as an outage.

**Fix.** Empty variables are unset. A user's certificate is left for the server to judge. A server may have the very certificate that is trusted, if its dates and name fit. A new host that every member refuses exits with status 2.

**Test.** `empty_variables_count_as_unset_and_a_wrong_password_ends_the_run` and `a_server_may_sign_its_own_certificate_and_a_user_may_have_one_of_version_1`, against a real etcd.

**Cost.** A run with a wrong password used to finish without commits, and is now refused. A server's own certificate of version 1 is still not taken.

A server's certificate of X.509 version 1 can't hold the server's names, so it stays refused. The advice was to check `ETCDCTL_CACERT`, and now names the cause: `a_server_whose_certificate_is_of_version_1_is_refused_for_that`.

**A server's own certificate in `ETCDCTL_CACERT`.** Nine kinds were tried with both programs. `etcdctl` took two that were refused here: one that signs itself with SHA-1, and one whose authority is not in the file.
Who has signed a certificate, and how, no longer matters if that very certificate is trusted. Its dates and name still do: `a_servers_own_certificate_may_be_trusted_whoever_has_signed_it_if_its_name_and_dates_fit`.
