# A machine that came back at another address was never reached again

**How it showed.** Found by an independent check. One of three machines rebooted and got another IP address under the same name. The run printed no `commit` line again. Of five, it never got work again.

**Cause.** A host looked each peer's name up once.

**Fix.** A dial that fails, or whose first knock goes unanswered, has the name looked up again in the background (`peer_address.rs`). Its next knock goes to the new address. If the look-up fails, the last address stays.

**Test.** `a_peer_that_has_come_back_at_another_address_is_found` and `so_is_its_member_of_etcd`, in the transport crate.

**Cost.** Each host that dials a machine which is down looks its name up every 2 s, one name at a time. If the old address refuses connections, the first dial still fails.
