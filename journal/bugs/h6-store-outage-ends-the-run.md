# H6, in a store: a short outage ended the run

**How it showed.** S3 answered 503 for 22 s. Every host exited, and the launcher gave up.

**Cause.** A host waited for a store that was silent, but took any error from it for final.

**Fix.** Requests to a shared store are repeated with back-off, and the run says what it waits for. Until the store can be written to
again it counts as silent, so the others go on without a host that alone is affected. A host gives up after 15 minutes, or after 2 if
the store has never worked for it. A store that can't be opened is bad input only if its name or its permissions are wrong.

**Test.** `failing_calls::a_run_waits_for_a_store_that_fails_for_a_while_and_says_so` and
`commits_go_on_without_the_one_host_for_which_the_store_fails`, in the cluster suite.

**Cost.** Wrong credentials or a wrong bucket are reported at once, but end the run only after 2 minutes. A full store still ends a host with status 1.

**Checked independently.** A host that fails only to write checkpoints is left out within seconds. One that could write but not list
held up all commits, since its probe only wrote. It now lists too: `commits_go_on_without_a_host_that_cannot_list_the_store`.
