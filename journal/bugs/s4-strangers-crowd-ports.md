# S4: replayed TLS hellos, or idle connections to etcd, stopped all commits

**How it showed.** One loop that replayed a hello starved the links that were open. A thousand idle connections to each etcd member took all its files.

**Cause.** Every hello got a key exchange and a signature, on the threads that carry frames. etcd neither limits connections nor times them out.

**Fix.** All three of a host's ports have one guard (`transport/src/gate.rs`), and etcd sees only connections that have shown the secret. A host's hellos carry a pass, a keyed hash that is cheap to
check and is spent once a handshake with it fails. Hellos without one are answered 20 times a second (250 at etcd's ports), and the rest are dropped.

**Test.** `a_replayed_hello_is_answered_only_at_a_fixed_rate_and_keeps_no_host_out`, `idle_connections_do_not_take_the_files_that_etcd_needs`. The last is run as a second user, and so is `another_users_replayed_hellos_…`.

**Cost.** etcd's traffic passes through its host. Its members' hellos have no pass, so under a flood of hellos at a member's peer port, new connections between members need many tries. Those that are open go on.

**Checked independently.** Commits went on under 49,000 hellos a second at etcd's six ports, from the start and through two kills of the leader, and under 7,000 at the peer ports while all members were killed. One member failed to join.

**Checked independently.** With TLS 1.2 let in, hellos of either version are limited alike. But on a machine with 10 to 20 ready threads for each core, 20,000 to 30,000 a second at etcd's six ports
cut a run's commits from one a second to between 23 and 57 in 100 s, with gaps of 20 s, and hosts lost each other. Without the flood that load did no harm, and nor did 47,000 a second under a lighter one.
That has [a file of its own](floods-on-a-crowded-machine.md).
