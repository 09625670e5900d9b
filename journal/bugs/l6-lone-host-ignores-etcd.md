# L6: a run of one host ignored `--etcd`

**How it showed.** A run that had committed 300 µs in the site's etcd was resumed on one machine, and announced lower commits.

**Cause.** The client of etcd came with the links to other hosts, and a lone host has none.

**Fix.** A lone host that is given `--etcd` opens a client of its own, and commits through it like any other.

**Test.** `site_etcd::a_lone_host_finds_the_last_commit_there_and_leaves_its_own` in the cluster suite.

**Cost.** Such a run prints no `commit` line while the site's etcd is down. A build without the `etcd` feature refuses the flag.

**Checked independently.** Its script and its test held. No other case was tried on real processes.
