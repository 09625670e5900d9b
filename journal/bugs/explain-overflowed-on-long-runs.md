# `explain` overflowed on long runs

**Found by** an independent test of sizes.

**How it showed.** It panicked if a link first made a packet wait after 106 days.

**Cause.** A product of a time overflowed. Behind that, a cause's delay was cut to 213 days, though it is a sum over messages, and rounding that for the text overflowed too.

**Fix.** The product saturates, the delay has 128 bits, and the rounding can't overflow.

**Test.** `explain_copes_with_waits_in_the_later_half_of_virtual_time`.

**Cost.** A `delay_ps` of over 64 bits is written as a floating-point number.
