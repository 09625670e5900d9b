# Hosts whose disks were full took their copies away

**Who found it.** An independent test of the launcher.

**How it showed.** A run's three disks filled up together, and it was given five more machines. Those computed from zero, in about half of all tries, though every copy was sound.

**Cause.** A host exited at its first write that failed, before anyone could fetch its files.

**Fix.** A host whose disk is full hands over, as at SIGTERM, and then exits with the same error. It exits at once if there is room again, or if the run has a store or no other machine.

**Test.** `a_host_whose_disk_is_full_hands_over_the_only_copy_before_it_exits`.

**Cost.** If nobody can take its files, it exits up to 60 s later. A disk that fails in another way still stops its host at once.
