# T: tests that were skipped counted as passed

**How it showed.** Without root, 11 cluster tests and 11 of 19 fault plans were skipped, and the whole passed. So did
`packets_do_what_they_do_in_another_build` without another build.

**Cause.** They returned early, and nothing minded.

**Fix.** A test or a fault plan that lacks root says that it was skipped, and fails if `CI` is set. The
comparison with another build is marked as ignored, and fails if it is asked for without one. `scripts/faults short` also has a what-if and a sweep now.

**Test.** None of its own. They were run as a user without root, with `CI` set and without.

**Cost.** CI needs root, and the right to make network namespaces.

**Checked independently.** One later test skipped itself unseen on a kernel without Landlock, and now says so. Under `CI` it fails
instead, since the kernel there has Landlock. No other test returns early.
