# All builds counted as one if the dynamic loader started them

**How it showed.** Found by an independent check. Started as `ld-linux.so ./warpsim`, one build took another's finished folder for its own.

**Cause.** A build is known by the hash of `/proc/self/exe`, which is then the loader.

**Fix.** The file that the program's own code is mapped from is hashed. A first fix hashed `argv[0]`, which an independent check changed with `--argv0`. A second misread odd names of folders.

**Test.** `builds_are_told_apart_though_the_dynamic_loader_starts_them`, in the suite of folders.

**Cost.** None.

**Its children.** Workers, local hosts, a sweep's runs and the finisher were started as `/proc/self/exe`, so the loader got their arguments. `program_command` now gives it its own options and the program's file first.
A reading of the code found that for `report`. Test: `a_program_that_the_dynamic_loader_has_started_can_start_its_workers_hosts_and_finisher`.
