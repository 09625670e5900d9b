# Many outages or ignored keys took quadratic time to read

**Found by** an independent test of sizes.

**How it showed.** 60,000 outages of one link took 5 to 7 s, and 1,500 ignored keys 15 to 20 s.

**Cause.** A port's outages were sorted and merged after each one. Each warning parsed the whole file twice, and kept a copy of it.

**Fix.** Outages are merged once. A document indexes its keys and lines once, and a finding keeps only the lines that it shows.

**Test.** `a_link_may_have_half_a_million_outages` and `ignored_keys_take_no_copy_of_the_scenario_each`.

**Cost.** None.
