# Two hosts of five were evicted for listing their disks slowly

**How it showed.** Found by the independent check. Three of five hosts took 3.6 s to list their disks, and two were evicted at once. No more than a quarter may be (P25).

**Cause.** This one kind of eviction did not ask whether there was room.

**Fix.** It does now. A view change waits for slow hosts that are too many to evict, as it does for those that commits need.

**Test.** `of_five_hosts_only_one_is_evicted_for_listing_its_disk_slowly`.

**Cost.** Where over a quarter of the hosts list slowly, each recovery waits for all but a quarter, for up to twice the time of their last listings.
