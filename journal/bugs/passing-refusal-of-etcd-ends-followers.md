# A passing refusal of etcd ended all followers

**Found by.** An independent test of the clients. It took a user's role away for 8 s, after three commits. All followers exited with status 2.

**Cause.** [A wrong password ends a host](credentials-of-etcd.md) that has never been let in, for its first two minutes. Followers ask etcd only while their leader fails, so they never had been.

**Fix.** No refusal ends a host that knows that its start has read the authority.

**Test.** `site_etcd::followers_wait_out_a_refusal_that_comes_after_the_first_commit`.

**Cost.** None.
