# A renewed certificate for etcd was never read

**How it showed.** An independent test of the operator's tools renewed the files in place. Once the first certificate had run out, the run never committed again.

**Cause.** The files were read once, as the host started.

**Fix.** Each new connection reads them.

**Test.** `commits_go_on_once_the_certificates_have_been_renewed_in_place` in `crates/warpsim/tests/cluster/site_etcd.rs`.
