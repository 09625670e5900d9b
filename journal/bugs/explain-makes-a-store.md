# `explain --store` made a folder that was not there

**How it showed.** In an independent check, a mistyped `--store` left an empty folder of that name.

**Cause.** Readers open a shared store as writers do, and that makes it.

**Fix.** None has been tried, so **it is open**.

**Test.** `faults/known/explain-makes-a-store.py` is expected to fail.
