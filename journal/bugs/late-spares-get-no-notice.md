# Nobody said why hosts that came late got no work

**Found by.** A reading of the tests. `hosts_beyond_the_parts_of_a_scenario_…` tried again whenever its spares missed the first epoch, which hid the missing notice.

**Cause.** The reason was given only as the first epoch began, and only if that had a spare.

**Fix.** The leader keeps the reason until an epoch has a spare, and its heartbeats pass that on. The notice now counts all listed hosts.

**Test.** `spares::the_user_is_told_once_why_hosts_get_no_work_…` in the recovery's simulation. The cluster suite's test now has one try.
