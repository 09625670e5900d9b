# A launch that etcd refused kept starting its hosts again

**How it showed.** It was a known issue. With a user that may only read, or a wrong password, a launcher printed the cause again and again.

**Cause.** Bad input ends a launch only before work has begun. A host first asks etcd when it leads an epoch, which is later.

**Fix.** Until its first commit, the launcher counts the hosts that etcd has refused. It exits with status 2 at most of them, or at eight, since each takes a change of leader.

**Test.** `site_etcd::a_launch_ends_if_its_etcd_may_only_be_read_…`. The one after it shows that two refused hosts of five end nothing.

**Cost.** A large launch ends if its first eight leaders lack credentials, though later hosts may have them.

**What is left.** That test failed once, on a machine that was overloaded many times over. Hosts then outlived the two minutes in which a refusal ends them, and the run went on to its result without commits. No fix was tried.
