# Hosts could not be launched from a file system without hard links

**How it showed.** Found by an independent test of the outside services. The launcher failed with "Operation not permitted".

**Cause.** The secret was put in place only by a link.

**Fix.** It shares `place_once` with the other files that are written once, which falls back on a rename.

**Test.** `hosts_are_launched_from_a_file_system_without_hard_links`.

**Cost.** None.
