# An early message hid a list's overload

**Found by** an independent test of the admitted limits.

**How it showed.** A list offered a link twice its rate. One small message 2 ms earlier took the warning `saturated` away.

**Cause.** The trend was read from the first message on, so the overload lay in one reading.

**Fix.** A list's ages count from where its bulk begins, which is found from a sample of its times when it is read. To leave the early messages out afterwards, as late ones are, is not enough: intervals grow with age, so after a second the whole overload lies in one.

**Test.** `a_few_early_messages_do_not_hide_a_lists_overload`.

**What is left.** An overload can still hide among scattered messages, if over a tenth of all come long before it or long after.
