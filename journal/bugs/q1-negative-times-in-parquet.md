# Q1: times past 2⁶³ ps were negative in the tables

**How it showed.** A run that lasted more than 106 days of virtual time had negative `created_ps` and `time_ps` in its
Parquet files.

**Cause.** Cells are unsigned, and every column of whole numbers was declared as signed.

**Fix.** In a run that ends past 2⁶³ ps those columns are declared as unsigned, and the report reads them so. Making
them unsigned always was rejected, since differences of such columns wrap round in pandas.

**Test.** `times_beyond_signed_numbers_are_not_negative_in_the_tables`, in `crates/warpsim/tests/far_times.rs`.

**Cost.** The tables of such runs have another type. Those of all others are as they were.

**Checked independently.** Times past 2⁶³ ps held.
