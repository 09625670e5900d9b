# With many releases of etcd, no run on several hosts committed

A run no longer has an etcd of its own: [a run's id](../run-ids.md) has replaced that design.

**How it showed.** With etcd 3.5.1 on the `PATH`, a run said for ever that etcd did not answer. Its members logged `tls: protocol version not supported`. `d49f008` worked with it.

**Cause.** Since [a host holds etcd's ports](s3-strangers-hold-ports.md), it ends their TLS itself, and it took only version 1.3. Many releases of etcd 3.4 and 3.5 offer at most 1.2.
Debian's 3.4.23, which the tests use, offers 1.3.

**Fix.** etcd's two ports take TLS 1.2 as well, with the same check of certificates. A host's own port takes only 1.3, as before.

**Test.** `a_peer_that_speaks_only_tls_1_2_is_let_in_if_it_shows_the_secret`. By hand, three hosts with 3.5.1 went on committing while members were paused and killed.

**Since then** members [dial through their hosts](floods-on-a-crowded-machine.md), and speak no TLS themselves.

**Cost.** Under TLS 1.2 the members' certificates, which hold only host names and a public key, travel in the clear. etcd 3.6 has not been run.

**Checked independently.** Under TLS 1.2 both ports turned away no certificate, another authority's, and a session that was resumed without its key. TLS 1.1 was refused, and 1.2 at a host's own port.
The guard counts hellos of either version alike: of 6,600 of 1.2 a second, each port answered about 200, and commits went on through a host's death.
