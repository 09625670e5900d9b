# A removal from etcd whose answer was lost could block all later replacements

A run no longer has an etcd of its own: [a run's id](../run-ids.md) has replaced that design.

**How it showed.** Found by reading, while [silent members](silent-etcd-member.md) were dealt with. The simulation's etcd was more lenient here than the real client, and so hid it.

**Cause.** A change of members failed if it named a voter that etcd did not list. So if one member had been removed without the leader's knowing, and another failed and was due first, that one's removal failed for ever.

**Fix.** The answer now says whether all voters are listed, and a removal counts as made even if one is not. The missing voter does not answer, and is removed next.

**Test.** `a_removal_whose_answer_is_lost_does_not_hold_up_the_next`, in the recovery simulation.

**Cost.** None.
