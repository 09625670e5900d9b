# --until succeeded without tables if the logins dropped

**How it showed.** An independent test under faults ended the logins just after the last commit. The launcher warned, wrote `partial.json` alone, and exited with 0.

**Cause.** A missing part was a failure, but a missing piece of rows was only the warning that is meant for hosts started by hand. And hosts were started again only with a store.

**Fix.** Both are failures under a launcher, which starts its hosts again for them, twice at most.

**Test.** `a_partial_result_has_its_tables_though_the_first_logins_lose_the_rows` in `crates/warpsim/tests/cluster/places.rs`.
