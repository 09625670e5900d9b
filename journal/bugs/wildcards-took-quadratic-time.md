# Wildcards took time in the square of the messages that had overtaken a large one

**Found by** an independent test of GOAL schedules. 0.3.0 did not have it.

**How it showed.** 5,000 such messages and as many receives `from -1` took 16 s, where 0.3.0 took 0.25 s.

**Cause.** After any pair, and for each receive from any source, all messages that were early were tried again.

**Fix.** A receive from any source tries only the envelopes with its tag. An envelope that a receive for any tag holds back is tried again when the last such receive before its own is taken.

**Test.** `thousands_of_messages_wait_behind_a_large_one_while_wildcards_take_others`. It is not timed, so the bug would only make it slow.
