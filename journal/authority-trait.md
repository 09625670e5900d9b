# One trait for the authorities

**The problem.** A run's last commit is kept by an etcd, a store, a launcher, the hosts or one disk. The leader, its epochs, its view changes and each participant asked which, and reached into etcd's state.
The folders for the authority and the keeper imported the leader's, and that imported them.

## What was done

`authority/interface.rs` has the trait. Its provided methods suit an authority that has each commit from the members' records, so only etcd's implementation is long. One `match` makes the leader's.
Outside `authority` and `past`, the protocol asks only whether commits need most of the hosts, and a host whether it has a launcher or has never left its disk.

A store is not only an authority: a run with an etcd needs its leases too. A list of authorities, each asked in turn, was weighed. But the two leases must be asked for together, so the store stays beside the trait.

The crate's files and folders now have one order, which the test of imports holds.

| lines in `src` | `recovery` | `cluster` | `store` |
| --- | --- | --- | --- |
| `5c4de069` | 8,266 | 6,721 | 2,718 |
| now | 8,494 | 6,669 | 2,884 |

**It was to shrink, and has grown.** The trait replaced branches of a line or two by methods of four. [The calls of a new leader](busy-hosts.md#rival-leaders) and [the buffers](cheap-losses.md#the-hosts-part) are new, and the deadline for a file only moved.

## What was not done

| | why |
| --- | --- |
| Nothing depends on an inode. | A disk's serial number and its network card are gone already. But a copy of a host's or a launcher's folder must not count as the original, and a copy has all the same bytes. Only something that a copy does not keep can tell them apart. Without it, that promise goes. |
| One record for each host. | `authority.json` is the only one that commits rest on. `machine`, `peers`, `uses-store` and `inode` outlive a change of scenario or build, and that file must not. So it would take two records, or one with two lifetimes. |
| `--sequential` commits through a node. | A node commits only what its own epoch has stored, above all that it has listed. A sequential run's checkpoint is recorded before it asks. On paper, the driver that hides that is longer than the 80 lines it would replace. Starting a real host would have the parallel engine write the reference's checkpoint. |
