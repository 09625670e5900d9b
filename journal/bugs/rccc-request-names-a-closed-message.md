# Under `rccc`, a small message waited a timeout in an idle network

**Found by** an independent test of the transports.

**How it showed.** Uniform traffic of 1 kB at a load of 0.3 had a p99 of 44 µs, with nothing lost. It now has 6.6.

**Cause.** A request for grants named the last packet sent. That one's message could be closed first, and the receiver then ignored the request.

**Fix.** It names the first packet that is yet to be sent.

**Test.** `a_request_for_grants_is_answered_though_the_message_before_has_closed`.

**Cost.** None.
