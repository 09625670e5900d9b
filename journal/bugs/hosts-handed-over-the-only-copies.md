# Hosts said that they had handed over, and took the only copies with them

**Who found it.** An independent test of the recovery in 0.3.0, and a reading of the code for the last two rows.

| how it showed | cause | test, in the recovery's simulation unless it says otherwise |
| --- | --- | --- |
| Three hosts were paused as their lines were removed. They "handed over", and 10 of 10 kept checkpoints went with their disks. So it was with a slow listing, or reads that failed for 4 s. | The keeper had no listing of them, or had stopped trying, so it needed nothing of them. | `hosts_that_are_away_or_slow_or_cannot_read_as_they_are_removed_hand_over_once_they_can` |
| Hosts handed over to one disk, while two listed hosts sat out. | A quarantined host was taken for one that will never come. | `hosts_do_not_hand_over_to_one_disk_while_other_listed_hosts_sit_out` |
| A run that had gained a store lost the checkpoints that it had kept before. | With a store, only rows were looked after. | `a_run_that_gains_a_store_puts_its_kept_checkpoints_there`, and one on real hosts in `bad_reads.rs` |
| Under an etcd, one listed host and two guests printed commits. | Guests counted as copies there. | `guests_do_not_make_up_the_copies_under_an_etcd` |
| Removed hosts that had been cut off never met the rest again. | A leader sent no heartbeat to an unlisted host that led too, and a leaver's listing was no reason for a new plan. | The first test, and the law |
| At its end a run asked hosts that had left for its rows, and went back. | It went by the plan, which is older than the copies. | `the_rows_of_hosts_that_have_left_are_collected_from_those_that_took_them_over`, on real hosts |
| While nothing could be committed, each restart left more checkpoints. | Only the host's memory knew that they were no commits. | `hosts_that_restart_while_nothing_can_be_committed_leave_the_last_commit_and_fill_no_disk` |
| All copies were in one rack, after a line was replaced with another address of its machine. | The machine took the place of the removed line, which names no rack. | `a_machine_keeps_its_rack_if_a_removed_line_turns_out_to_have_named_it_too` |

**Fix.** [One test of safety](../keeper.md#one-test-of-safety), which commits and hand-overs ask.

**The law.** `no_host_is_let_go_and_no_commit_is_announced_that_would_leave_too_few_copies` draws rosters, guests, stores, kept checkpoints and troubles from seeds, and looks at the disks at each hand-over.
The check of every commit in the simulation now counts only listed hosts, which made two older seeded tests fail on 0.3.0 too.

**Cost.** Under an etcd, a run with fewer than three listed machines up no longer commits with the help of guests. A host that can't be shown to be dispensable stays for its 60 s.
A run that gains a store uploads its kept checkpoints and the one that it resumes from.

## A script that could not pass

The report's script for the run that gains a store reads records itself, and did not allow for the 16 bytes with which a store's files end. So it found no whole checkpoint in any store.
With this change to its `disks.py` it fails on 0.3.0, and holds now:

```diff
-    try: numbers = list(varints(Path(path).read_bytes()[40:]))
+    try: numbers = list(varints(Path(path).read_bytes()[40:-16 if "/site/store/" in str(path) else None]))
```

## A lead that is no loss

When all machines are replaced, the old rows all go to the same three. Those are three listed machines in two racks, as promised. Spreading them would make it likelier that any three lost disks hold all copies of some piece.
