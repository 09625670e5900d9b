# W9: a flipped bit in `etcd.json` was believed

A run no longer has an etcd of its own: [a run's id](../run-ids.md) has replaced that design.

**How it showed.** After one flipped bit, `--until 200us` exited with status 0 at 500 µs. After another, nothing was ever
committed.

**Cause.** The file had no checksum.

**Fix.** It has one. A damaged file is named and counts as an empty disk's, and so does one that stays unreadable. `etcd.hosts` is now part of it, and `completion`
has a checksum too. Of the other small files, commit records had checksums, `joined` is empty, `job.json` is compared in full, and
`machine` only says whose files to take over.

**Test.** `floors::a_damaged_etcd_json_is_named_and_moves_no_stop` in the cluster suite; `no_flipped_bit_is_believed` for `completion`.

**Cost.** The file's format has changed. One from an earlier build is named as damaged, once.

**Checked independently.** It held with a bit flipped in the floor, and in a member's host.
