# A reduction starved small messages, and changed a run before it began

**Found by** independent checks of [an earlier fix](in-network-reduction-too-slow.md), which caused both among credit routers.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Small messages took 110 µs, where half the link gives 40. | Their turn was one packet, however small. | It lasts as long as the reduction's packet did, in every kind of fabric. | `small_messages_get_half_of_a_link_beside_a_reduction` |
| A what-if that added the first reduction started from zero, and a late one changed earlier losses. | Routers kept egress queues from time zero. | They book ahead as usual, up to the first reduction's start. | `a_late_reduction_changes_no_earlier_message_on_lossy_links`, `a_what_if_adds_the_first_reduction_among_credit_routers_or_removes_it` |

**Cost.** A reduction beside small packets is slower, by what they now get.

Wormhole routers needed [a fix of their own](reductions-held-up-flits.md).
