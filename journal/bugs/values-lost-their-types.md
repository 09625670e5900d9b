# Python and JSON lost types and warnings

**Found by** independent tests of the Python package, of searches and of upgrades.

| how it showed | cause | fix |
| --- | --- | --- |
| A dry run gave the load `"0.2"`, and the sweep's table 0.2. | Only the table gave values their types. | `Plan::cells` serves both. `values` stay as they were spelt, since stored sweeps have them so. |
| `diff --json` gave keys as text, with no `change`. With `overlap = []` nothing differed. | Settings were turned into text when they were read. An empty list passed for a list of no tables. | They are values until the page is written. |
| `table[table["pareto"]]` raised an error if a design had no rank. | pandas reads truths with gaps as objects. | They become its nullable booleans. |
| A run that missed a bound lost its warnings. | The exception came first. | It carries the program's last line. |
| Python could not open an earlier release's sweep over words. | Runs that had been matched by their scenarios were compared again by their spelling. | Only their folders and designs' names are. |

**Tests.** `python/tests/test_values.py`, `a_sweep_of_an_earlier_release_opens_however_its_values_are_spelt` and `an_empty_table_or_list_is_a_setting`.
