# `verify` passed a run that had lost a kept checkpoint

**How it showed.** A lead from an independent test of the operator's tools. With the file or the record of an earlier kept checkpoint removed, `verify` said that all matched, and `--windows` only made one window longer.

**Cause.** It checked what it found, and what the last commit needed. A host has only some of a checkpoint's files, so a listing does not show that one is gone.

**Fix.** After recording a kept checkpoint, a disk or a store notes which of its files it has. `verify` wants those and the record, unless that time has been taken again.

**Test.** `verify_misses_the_file_or_the_record_of_an_earlier_kept_checkpoint`.

**Cost.** Two listings and a sync for each kept checkpoint. Whoever removes one on purpose must remove its note in `kept/` too.

**The same elsewhere.** An independent test found that `verify` did not look at the checkpoint that a launcher had gathered. It now checks that too, and replays windows from it: `verify_checks_the_checkpoint_that_a_launcher_has_gathered`.

**Checked independently.** A disk noted its spares too, so `verify` failed a run whose store had everything: `verify_does_not_miss_the_spares_of_rows_that_a_store_has`. And a new host wrote its notes before the files were handed over to it.
It now renews them once those have come, and when it has removed a damaged file, which it reports itself: `the_note_of_a_kept_checkpoint_gains_files_that_come_later`.
