# `diff` lost a key whose value was `inf`

**Found by** an independent test of the commands. 0.3.0 did not have it.

**How it showed.** `host.flops = inf` was shown as a key that was not given.

**Cause.** The settings became JSON, which has null for such a number.

**Fix.** It is the text `inf`, also within a list.

**Test.** `diff_shows_a_key_whose_value_is_infinite`.
