# A guest joined another run than the one that it named

**How it showed.** In an independent test of the guards, `--join` with `--run-name b` joined the run `a` on the same machine.

**Cause.** It compared only the build and the scenario.

**Fix.** Each flag that tells runs apart, and that the guest is given, is part of its hello. So it passes over the ports of other runs, and is refused if none fits.

**Test.** `rosters::a_guest_whose_flags_name_another_run_is_refused`, which fails with 0d4f9f07.

**Cost.** None.
