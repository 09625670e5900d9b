# One order of events, and how they are cancelled

**The problem.** Results must not depend on the partition, so ties can't be broken by arrival. Keys are compared in
every queue and every round, so they should be one machine comparison.

**Chosen:** 128 bits. Time (64), zero-delay depth (12), the sender XOR a hash of the time (24), the sender's count of
sends (28).

- Hashing sender *and* count together would be fairer still, but two events that one LP sends for the same instant would
  then arrive in random order, which every modeller would trip over. With the hash of the time alone, each of two senders
  wins half their ties (a test checks it), and one sender's events stay in order.
- The limits are 16.7 million LPs, and 4,095 events in a row that take no time. With the second, a zero-delay loop
  ends the run and does not hang it. That was a diagnostic, and [is now exit status 1](bugs/w1-steps-at-one-instant.md).
- The count wraps. Two events collide only if one LP aims both at the same picosecond with 268 million of its own sends
  between them. That was documented and not checked, and is [now impossible](verdicts.md).

**Anti-messages.** The count rolls back, so a key can recur with another payload. Our first plan gave events a second
identity that does not roll back. It turned out not to be needed: GVT already needs first-in, first-out routes, and on those an
anti-message always falls between its own event and the next with that key. It costs eager removal from the queue, which the
calendar does by searching one bucket.

**Stragglers are found late,** when they reach the front of their block's queue and not on arrival. Arrival then never touches
the LP's memory, and since the queue runs earliest first, a straggler is next anyway.
