# Hosts whose names end in a dot never committed

**How it showed.** Found by an independent check of the fix for floods at etcd's ports. With names such as `n2.example.org.` or `rack1.07`, the hosts worked, but said for ever that etcd's certificate was not valid.

**Cause.** A connection to etcd's relay checked the certificate against the machine's name, and TLS libraries do not take every name that a resolver does.

**Fix.** Hosts ask for the run's own fixed name there, as on their other links.

**Test.** `relay::tests::a_relay_is_reached_whatever_its_machine_is_called`.

**Cost.** None.

**Checked independently.** The finder's case holds.
