# All builds counted as one if the dynamic loader started them

**How it showed.** Found by an independent tester of the operator's tools. Started as `ld-linux.so ./warpsim`, one build took another's finished folder for its own.

**Cause.** A build is known by the hash of `/proc/self/exe`, which is then the loader.

**Fix.** The file that the program's own code is mapped from is hashed. A first fix hashed `argv[0]`, which an independent tester changed with `--argv0`. A second misread odd names of folders.

**Test.** `builds_are_told_apart_though_the_dynamic_loader_starts_them`, in the suite of folders.

**Cost.** None. Only `--sequential` can compute that way, as before, since workers are started from `/proc/self/exe`.
