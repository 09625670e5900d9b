# A dead launcher's late login ended the next launch

**How it showed.** It was an admitted gap, which an independent test reproduced with a slow login.

**Cause.** A host took whichever login came last for the later start.

**Fix.** [Starts are numbered](../places.md), and a host refuses an earlier one.

**Test.** `the_late_login_of_a_dead_launcher_stops_no_host_of_a_later_one` in `crates/warpsim/tests/cluster/places.rs`. `a_launcher_whose_number_has_gone_back…` guards the other side.
