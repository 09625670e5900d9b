# A host that had fallen silent twice was left out for 60 s, and came back unannounced

**How it showed.** Found by the independent check. The documents say that an evicted host is tried again after 30 s, with a `retry` line (P24).

**Cause.** The term doubled with each offence, and the first silence is an offence too. And the plan listed the evicted hosts before the leader had evicted this one, so its return was not seen to be a retry.

**Fix.** The term doubles with each eviction, and the plan lists the hosts that are evicted as its epoch begins.

**Test.** `a_host_that_has_fallen_silent_twice_is_tried_again_after_30_s_and_the_user_is_told`.

**Cost.** A host that keeps pausing is tried once more before its terms grow long. Heartbeats have one more number for each host that has offended.
