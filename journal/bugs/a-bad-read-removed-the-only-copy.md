# A bad read removed the only copy, and a file that had failed was never tried again

**Who found it.** Independent tests of the recovery and of the connectors in 0.3.0, and a reading of the code for the last row.

| how it showed | cause | test |
| --- | --- | --- |
| One flipped bit in one answer of a bucket removed a sound file. A host with bad reads destroyed 10 of 12 kept checkpoints. | Any reader removed a file at its first bad checksum. | `one_bad_read_costs_no_work`, `a_file_that_fails_for_a_while_stays_and_is_tried_again` |
| A bucket refused reads for 40 s, and the run computed from zero. | A refusal of all reads was blamed on each file, which was then passed over for good. | The same, `a_run_waits_while_its_bucket_refuses_all_reads`, and `a_run_goes_on_from_its_last_commit_once_its_files_can_be_read_again` |
| One object that always answered 500 or 404 blocked every resume. | Only a 403 could be the object's fault. | `an_object_that_keeps_failing_in_a_sound_bucket_is_unreadable_whatever_the_error` |
| A damaged checkpoint in a store, or on a lone host, went unmended until a crash. | The store's were not read, and nothing followed from a find. | `a_new_checkpoint_takes_the_place_of_one_whose_only_copy_is_damaged` |
| A pack with a damaged header was never named. | It was taken for an empty one. | `a_pack_whose_header_fails_is_named_and_tried_again` |
| A damaged piece hid, and then removed, its sound copy in a pack. | Packs were read only for a missing file. | `a_piece_whose_own_file_is_damaged_is_read_from_its_pack` |

**Fix.** A reader removes nothing. It reads twice, passes the file over, and tries it again in the background. [The rules in full](../keeper.md#damaged-files).

**Cost.** The leader also reads a store's checkpoints, within the same 8 MiB a second. A damaged piece, pack or kept file with no other copy stays on its disk, where `verify` may object to it.
