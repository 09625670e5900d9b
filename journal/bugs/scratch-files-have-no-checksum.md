# A flipped bit in a scratch file gave a wrong table

**How it showed.** Found by an independent check. One bit was flipped in the sorter's scratch file, in a parallel run and in a sequential one. The table had wrong cells, and the run exited with 0.

**Cause.** A piece's checksum was dropped once it had been fetched. The blocks and chunks in the scratch files had none.

**Fix.** Each block ends in a checksum of its header and body, which it gets as it is packed. A chunk's is kept in memory. Both are checked as they are read back.
On a mismatch nothing is published, and the leader or the sequential run fails with "stored rows are damaged". The next leader, or the same command, gathers the rows again.

**Test.** In `rows`: `any_flipped_bit_is_an_error` and `a_bit_that_flips_in_the_scratch_file_is_an_error`.

**Cost.** The format of pieces: 8 more bytes for every 1,024 rows. The compressed rows are hashed twice more.

**Checked independently.** Nine of nine flipped bits were caught, and three runs that were started again gave the right tables.
