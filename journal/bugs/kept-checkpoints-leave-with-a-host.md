# Kept checkpoints left with the hosts that had them

*How files are copied and pruned has since been replaced by [one keeper of copies](../keeper.md).*

**How it showed.** It was a stated limit: under `--keep-checkpoints`, a host handed over only the newest checkpoint.

**Cause.** A plan named no checkpoint but its origin.

**Fix.** It also names the kept ones of which a leaving host has a file. The members record those and make up their copies before their first checkpoint, at which that host is let go.

**Test.** `rosters::a_host_that_leaves_hands_over_the_checkpoints_that_are_kept`.

**Cost.** With that flag a hand-over copies more, still within 60 s, and a spare that leaves ends the epoch.

**It fell short.** An independent test found that they were not handed over once the run had gone on without the flag. Now each listing says which of its checkpoints are kept, the leader goes by those, and members mark their copies as kept.
The epoch's own origin is among them, and so are the files of a host that had been left out. Test: `rosters::kept_checkpoints_are_handed_over_though_…`, which was expected to fail. A listing reads one more folder.

**The first fix had a race,** which its test met in CI: the leader did not wait for the leaving host's listing. Now it does, and it names the checkpoints by the copies that stay.
