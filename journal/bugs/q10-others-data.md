# Q10: names as formulas or gaps, and a damaged table

**How it showed.** A design named `=1+1` reached `results.csv` as a formula, Python read one named "NA" as NaN, and
`report` panicked on a damaged Parquet file.

**Cause.** CSV has no types. The Parquet library panics on some input.

**Fix.** Text that begins like a formula follows an apostrophe. Python takes a summary's keys from `results.parquet`. A
panic while a table is decoded is an error that names the file, with exit 2.

**Test.** `a_designs_name_is_text_and_never_a_formula` in `crates/warpsim/tests/queue/studies.rs`,
`test_a_designs_name_stays_as_it_is_in_the_summary` in `python/tests`, and
`a_report_refuses_a_damaged_table_without_a_panic` in `crates/warpsim/tests/kernel/tables.rs`. With a second user's files: `a_colleagues_names_are_no_formulas_…`.

**Cost.** Such text differs between the CSV and the Parquet files by its apostrophe.

**Checked independently.** Random damage, and extreme values in each column. An impossible router or port in `links` still made
`report` panic, and is now refused: `a_report_refuses_a_table_whose_damage_reads_as_an_impossible_router`.

**Checked independently.** Odd names of designs, and 80 damaged tables, held.
