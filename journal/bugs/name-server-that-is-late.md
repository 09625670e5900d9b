# A name server that was late after a power cut ended the run as bad input

**How it showed.** Found by an independent check. The machines were back 10 s before their name server. Each host, and a new launcher, exited at once with status 2.

**Cause.** Every failure to look up a host's own name counted as bad input.

**Fix.** If the look-up has failed only for now (`EAI_AGAIN`), and the host's folder or its launcher shows that the run has been at work, the host says so and tries for two minutes. It then exits with status 1.
A new run is still refused at once, since a misspelt name gives the same error on a network that has no name server.

**Test.** `a_host_that_starts_again_waits_for_the_name_server`, which needs root.

**Cost.** On such a network, a name that is misspelt in a resumed run's hosts file is reported at once, but ends its host only after two minutes.

**What that missed.** Found by an independent check. Where a machine's own name is a loopback address, as on Debian, a host that could look no peer up listened on that address for good. That now counts as a failure
to look up its own name: `such_a_name_is_not_settled_while_no_peer_can_be_looked_up`.
Another check found that this also refused a lone survivor whose peers' names were gone. It now holds only while the name server does not answer: `a_hosts_own_name_is_settled_if_its_peers_names_are_gone`.
