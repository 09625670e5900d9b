# H3: hosts that listed their disks slowly were left out for ever

**How it showed.** Three hosts of five took 3.6 s to list their disks. Nothing was ever committed, and `--until` neither ended nor gave up.

**Cause.** Each view change waited a fixed 3 s, and evicted those that were late, though commits needed them. They were then admitted, which began
another view change, and another 60 s for the commit at `--until`.

**Fix.** Hosts report how long their last listing took. If commits need a host, the wait is longer by twice that, the host is not evicted, and the
run says whom it waits for. A host is admitted only once its earlier listings are done, so one that never ends costs 3 s once.
A leader whose own listing takes a minute resigns, as if its disk hung. No more than three listings wait for one disk.

**Test.** `hosts_that_list_their_disks_slowly_are_waited_for_if_commits_need_them`, `a_listing_that_never_ends_does_not_keep_the_others_from_the_result`
and `no_short_pauses_or_slow_listings_stop_the_commits`, in the recovery simulation.

**Cost.** No work is done while such a listing is waited for. Statuses have two more fields.

**Checked independently.** The fix had a bug of its own: with a store that took over a minute to list, each leader resigned in turn, and nothing ever began. That minute now
stretches, to 12 at most (`listings_that_take_every_leader_over_a_minute_are_put_up_with`).
