# An empty trace passed `check` with no warning

**How it showed.** Found by an independent check. A file that had been cut to nothing was a valid scenario.

**Cause.** All of its operations finish, so there was nothing to warn of.

**Fix.** It gets a `doubtful_value` warning, which is no part of the result.

**Test.** `traces::an_empty_trace_has_a_warning`, in the network suite.

**Cost.** None.

**Checked independently.** Empty traces warn, and others don't.
