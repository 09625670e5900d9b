# The report drew two designs as one curve

**How it showed.** Found by an independent check. Of two designs in a sweep, one had `router.ecn = {}`. The report said that only the load differed.

**Cause.** An empty table has no values, so it left nothing in the list of settings. A refusal to resume named no difference either.

**Fix.** It is listed as `{}`.

**Test.** `settings::tests::an_empty_table_is_a_setting`, in the report's crate.

**Cost.** None. The list says what the scenarios have, and not which build ran them.

**Checked independently.** The finder's case holds.
