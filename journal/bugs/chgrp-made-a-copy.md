# A change of group made a launcher's folder pass for a copy

**How it showed.** An independent test of the operator's tools ran `chgrp -R` on a file system with no times of birth. On other machines the run made no commit.

**Cause.** The id's provenance had the time of the secret's last change.

**Fix.** It has four inodes and no time. [The design](../places.md) says what a restored backup then is.

**Test.** `a_folder_keeps_its_id_through_a_change_of_mode…` in `crates/warpsim/tests/cluster/places.rs`. Two unit tests of `launcher_id.rs` no longer excuse such file systems.
