# A late acknowledgement halted a sound design

**Found by.** Independent tests of the fabric and of the engine.

**How it showed.** Under `uet` or selective `roce`, with spraying and a slow spine, 40 seeds of 61 ended with status 3: "the congestion control holds back a connection that has nothing in flight".

**Cause.** A sender knew what had arrived in two ways: by the packets that acknowledgements name, of which it took the union, and by their counts of bytes, of which it took the greatest.
A receiver that has forgotten a message has no count, so the sender made one up. An overtaken acknowledgement could then name a further packet with a lower count. That packet's bytes stayed in flight, with nothing to time out.

**Fix.** The scoreboard knows the size of all the packets that it holds, and at least so many bytes have arrived after every acknowledgement. No count is made up any more.

**What was not done.** The receiver's count could have gone altogether. But a real sender uses it, since one map names only 64 packets, and without it widely sprayed flows would be slower than they are.
So it can still lower the bytes in flight below those of the outstanding packets, and can never keep them above.

**Tests.** `a_sound_design_never_halts_however_late_lost_or_reordered_its_packets_are`, in the random suite: 0.3.0 halts in about one of its seeds in nine. `an_overtaken_acknowledgement_leaves_no_bytes_in_flight` has the first case.

**Cost.** Results change only where bytes had been left in flight, which also held back some runs that did not halt.
