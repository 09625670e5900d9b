# Q8: `--hosts 4000000000` used up memory

**How it showed.** The launcher tried to list four billion hosts, and ran out of memory.

**Cause.** The count was checked only when ports were given out, after the list had been made.

**Fix.** A count above 15,000, the ports that a launch chooses from, is refused as the flag is read, with status 2.

**Test.** `more_hosts_than_a_machine_has_ports_for_are_bad_input`.

**Cost.** None.

**Checked independently.** Huge counts held.
