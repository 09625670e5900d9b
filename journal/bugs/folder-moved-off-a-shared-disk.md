# A folder that was moved off a shared disk computed from zero

**How it showed.** An independent test of the operator's tools moved a stopped run to a disk that its machines did not share. The whole checkpoint was in the folder.

**Cause.** The launcher offered the checkpoint in `DIR/hosts` only if a machine had been left out.

**Fix.** It always offers the latest whole checkpoint on its disk. A host that has its share asks for nothing.

**Test.** `a_folder_that_its_machines_no_longer_share_gives_them_its_checkpoint` in `crates/warpsim/tests/cluster/places.rs`.
