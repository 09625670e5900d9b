# An old copy of a launcher's folder stood in for its hosts if it lacked its secret

**How it showed.** Found by an independent check. A backup of `DIR/launcher` without its `secret` was put back beside one former host's folder. A plain run there announced commits below the last.

**Cause.** The secret is part of the name by which [a copy is told from the original](old-copy-of-a-launchers-folder.md). A folder with no name was not known to be another, and so was taken for the same.

**Fix.** A launcher's record stands in for its hosts only if its folder has the name that they remember.

**Test.** `floors::nor_does_one_that_lacks_its_secret`.

**Cost.** If the original folder's secret is removed, a plain run there waits for the former machines too.
