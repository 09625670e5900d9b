# A damaged record of an earlier commit was never replaced

**How it showed.** In an independent check, the records of two machines were damaged. Each was named, and the run ended with the right result. But in three runs
of six an old record stayed damaged, though other machines had sound copies, and `verify` exited with 1.

**Cause.** A damaged record is kept, since its name may be all that is left of a commit, and earlier commits' records are not sent again.

**Fix.** None has been tried, so **it is open**.

**Test.** `rows::a_damaged_record_of_an_earlier_commit_is_replaced`, in the cluster suite, is expected to fail.
