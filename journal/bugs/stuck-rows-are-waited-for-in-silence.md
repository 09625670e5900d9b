# A copy of rows that was stuck was waited for in silence

**How it showed.** Found by an independent check. The path to a spare dropped large packets. The run made no commit and said nothing for 32 to 42 s, until the copy timed out (P28).

**Cause.** The leader names the hosts that it waits for only once it has begun to store a checkpoint, and the rows before that are stored first. Nor did anything time the replacing of lost copies.

**Fix.** A host says so if either takes 5 s, and names the hosts that are to hold the copies.

**Test.** `a_copy_of_rows_that_is_stuck_is_not_waited_for_in_silence`, which needs root.

**Cost.** Where every piece of rows takes over 5 s, each has a notice. Such a spare is not evicted as slow. It is quarantined once two epochs have failed, as before.
