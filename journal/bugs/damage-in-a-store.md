# A damaged piece in a store sent the run back to zero

**How it showed.** Found by an independent test of commits. Commits that listed the piece went on. At the end it could not be read, and all was computed again.

**Cause.** A piece had one copy in a store, which was not read until the end. Every later checkpoint lists it.

**Fix.** Its writer keeps a spare on its own disk, from which the next epoch's usual repair replaces it. The leader also reads the store's pieces and records again, with the code that does so for disks.

**Test.** `store_damage` in the cluster suite. The older test of a piece that is lost from the store now removes the spare too, since it waits for `recomputing`.

**Cost.** Rows are written twice, side by side, and take room in DIR. A host that is short of room keeps no more spares, and says so. The leader reads up to 8 MiB a second from the store.

Reading again, with no spare, was not built. Only two checkpoints are kept, so even damage that is found at once would cost the whole run. Checkpoint files have no spare: the loss of one costs the work since the one before.

**Checked independently.** Hosts that sent a launcher their rows at `--until` read only the store, so a damaged piece cost the tables. They now fall back on their spares, and mend the store: `a_launcher_gets_its_tables_at_until_though_a_piece_is_damaged_in_the_store`.
Spares also filled the disk of a run that was often restarted, since each start counted only its own. Earlier ones now count, and hosts that share a disk share its room. `the_spares_of_earlier_starts_are_counted` tests only the count.

**Second fix.** A piece whose writer's disk was gone got no new spare, as an independent test of a change of machines found. Now each epoch deals the inherited pieces that no needed host has out to its working hosts, which copy them from the store.
A spare that rots is replaced from there too. Tests: `pieces_that_a_run_takes_over_from_its_store_get_spares` and `a_damaged_spare_is_replaced_from_the_store`.

New machines read all the rows once. Their first checkpoint waits for that for 20 s at most. To wait for all would keep a run with many rows on short-lived machines from ever committing.
