# Old commit records could fill the disk

**How it showed.** By arithmetic. With `output.records`, 100 hosts and 1,000 recoveries, a record has 1.3 MB, and every host keeps one for each commit.
At a commit a second that is 6.5 GB on each host if a recovery comes every ten seconds, and 39 GB if one comes every minute.

**Cause.** A record lists a range of pieces for each host and epoch. Records stay for `verify`, which needs only their totals.

**Fix.** When a checkpoint is pruned, its record is replaced by an abridged one if it lists more than 256 ranges (`Store::prune`). That lists one piece
which no host writes, so whoever took it for a whole record would find its rows missing, and not write a short table. A launcher's records are like that too.

**Test.** `long_records_do_not_pile_up_even_across_restarts_unless_their_checkpoints_are_kept`.

**Cost.** One more small synced write for each commit, once records are that long. The format is the same. Kept checkpoints keep their whole records.
A host that has none of a checkpoint's files, such as a spare with a store, may leave a record or two whole each time that it restarts.

**Checked independently.** By reading: a record is abridged only where its checkpoint's files go too, and by a rename, so no commit is at risk. But abridged copies spread in two ways.
The scrubber took one for a damaged record although another host had it whole, which could cost a kept checkpoint. It now takes none while its disk has files of the checkpoint
(`a_record_is_not_replaced_with_an_abridged_one_while_any_host_has_it_whole`). And members that caught up wrote one over the whole record that they resumed from
(`every_member_gets_the_whole_record_of_the_checkpoint_that_it_resumes_from`).
