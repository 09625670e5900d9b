# One roster

**The problem.** A launcher told each host of an edited hosts file through its login. Guests have none, and logins are lost. Independent tests found [hangs](bugs/hosts-disagree-on-the-roster.md)
and [commits with too few copies](bugs/epoch-keeps-its-copies.md) from that. The simulation had missed them, since its launcher told every host.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| Each plan carries the whole roster | Only members get plans. A removed host, or one that does not know the leader, would never hear |
| The leader sends it with its heartbeats | The leader may be the one that is behind |
| Each message names a version, and whoever is ahead sends the roster | |

**Versions across launchers.** A launcher that is started again knows nothing of the last one's edits. A counter in its folder may be rolled back with the disk, and a clock may be set back.
So a host tells it of any later roster, and it issues its own file under the next version. Hosts that the former launcher had added then hand over and leave.

**What an edit does to an epoch.** Its quorum is judged afresh, and can only fall, since an epoch settles its term and its leases as it begins. If a new plan would do better, the epoch ends at its next checkpoint.

**Guests' copies.** One copy on a listed host would have mended the cases that were found. But guests are gone at the next launch, and a commit must then still survive two lost disks. So listed hosts keep all three.
That also makes a guest's rack, which nobody knows, of no account.
