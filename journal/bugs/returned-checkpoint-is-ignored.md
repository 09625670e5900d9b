# A run computed everything again, though its lost checkpoint had come back

**How it showed.** Found by an independent check. On seven machines, most of them spares, the three that held a checkpoint file were cut off for 4 s. The others rightly began again from zero,
but went on so after the mend, and announced nothing until they had computed the whole run again.

**Cause.** A run that had enough workers and could commit admitted no further host, so nobody listed the disks that had returned.

**Fix.** While a lost commit is being computed again, a host that returns is admitted, after a checkpoint as usual.

**Test.** `a_run_with_enough_workers_goes_back_to_its_lost_checkpoint_when_the_holders_return`, in the recovery simulation.

**Cost.** One more epoch for each host that returns in that time.

**What that missed.** Found by an independent check. A holder that was slow to list its disk as it returned was evicted, and not asked again for 30 s. No host is now evicted for a slow listing while a commit is lost:
`a_run_goes_back_to_its_lost_checkpoint_though_the_holder_lists_its_disk_slowly`.
