# A backup's partial tables passed for those of the result

**Found by.** An independent test of the operator's tools.

**How it showed.** A backup from `--until` was unpacked over the finished folder. `run` said that all was done, though the tables were the partial ones.

**Cause.** Those have receipts too. Only `verify`, and hosts that hand files on, compared the tables with the result.

**Fix.** `run`, `report` and `explain` refuse a table that has a receipt and is not the one in the result's manifest. A table that the user has edited or removed is still the user's affair.

**Test.** `the_partial_tables_of_a_backup_do_not_pass_for_those_of_the_result`.

**Cost.** They hash the tables of up to 16 MiB. A larger one is judged by its size.
