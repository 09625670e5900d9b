# L7: rows were committed with all three copies on one machine

**How it showed.** One machine with three hosts worked alone for a while, and stored rows. When the other machines returned, commits listed
those rows and were announced. Losing that one disk then lost the commit's checkpoint.

**Cause.** `Plan::further_holders`, which makes up the lost copies of inherited rows and checkpoint files, stopped at three hosts. The test
by which an epoch may commit counts machines.

**Fix.** There is one measure, `Spread`: hosts, machines and racks, as far as a commit needs. Inherited files are copied until their spread is the
members'. So are new files, whose three copies could be on two machines if the hosts file put one machine in two racks.

**Test.** `crates/recovery/tests/simulation/copies.rs`, both tests.

**Cost.** Such rows are copied twice more before the next commit, and then have five copies.

**Checked independently.** Read for spares, holders that are no members, and one machine in two racks. Tables were whole after 65 recoveries in three racks, with wiped disks. Nothing broke.
