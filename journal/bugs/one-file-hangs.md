# A call on one file could hang for ever

**How it showed.** It was found by reading. With a library that hangs one write of a piece, one read of a checkpoint file or one sync of a table, the run never got any further.

**Cause.** Only the disk's probe, listings and records had deadlines.

**Fix.** A host's reads and writes of pieces, checkpoint files and tables have one too (`cluster/src/hangs.rs`), and are named after 5 s. It is counted in answers to the probe, so that a
pause or a disk that is silent as a whole condemns no file. A read that is overdue is passed over like one that fails. A write ends the epoch, and its host is quarantined for as long as it has hung.
The leader's try at publishing goes on beside the next epoch, since it may only be slow. A process that works alone, such as a sequential run, has no probe, and only says what it waits for.

**Test.** `hung_files.rs`, in the cluster suite.

**Cost.** A new kind of failure in the protocol. Each hang takes 30 s and 1 s for each MB, doubling up to three times, and leaves a thread behind. A host on which every write hangs
costs that again each time that it is let back in, so up to half of the run's time. If commits need a host, they stop while it is out. A disk that syncs a byte promptly and moves less than 1 MB a second may lose an epoch, or a sound copy, before the deadline has grown.
