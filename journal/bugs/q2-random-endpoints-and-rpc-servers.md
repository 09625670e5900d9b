# Q2: `endpoints.random` could draw another entry's RPC servers

**How it showed.** A job that was placed at random shared endpoints with the servers of an `rpc` entry, though the
reference says that it avoids what other entries have selected. Two entries' random `servers` could coincide too.

**Cause.** Only each entry's `endpoints` were taken out of the pool.

**Fix.** Servers that are given by number are taken before anything is drawn, and whatever an entry selects is taken
once it has been built.

**Test.** `traffic::a_random_selection_avoids_the_servers_of_rpcs`, in the network suite.

**Cost.** Random selections change in scenarios that have `rpc` entries. Random clients now avoid their own servers too,
as random servers always avoided their clients.

**Checked independently.** In 388 runs, with fixed and random servers and the entries in either order, no two selections met. Nothing broke.
