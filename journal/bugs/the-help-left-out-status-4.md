# `--help` left out exit status 4

**Found by** an independent test of the documents.

**How it showed.** It listed 0, 2, 3 and "1 anything else". The guide to sweeps had the same gap, and `warpsim examples` ran a long name into its description.

**Cause.** They were not revised when expectations came.

**Fix.** They are.

**Test.** `the_help_lists_the_status_of_an_unmet_expectation`.

**Cost.** None.
