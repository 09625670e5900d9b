# Warnings named causes that were not counted

**Found by** independent tests of inputs, of the network model and of a shared fabric.

**How it showed.** `gave_up` blamed full queues where there was no path, and lost acknowledgements where a link died under a reduction. `congestion_collapse` blamed trimmed headers where a higher class had the link.

**Cause.** Causes were guessed from the scenario: any outage, even of a link that lost nothing, then any lossy link, and else full queues. Only data packets' losses were counted.

**Fix.** `loss_causes.rs` counts every lost packet, of any kind, by its cause, and by its link if that was down or dark. Each trim notes what had its link. The warnings name only those.

**Tests.** In `loss_causes.rs`: `senders_that_give_up_are_told_of_just_the_cause_that_lost_their_packets` and `a_class_that_a_higher_one_starves_is_told_so_and_its_remedy_works`.
