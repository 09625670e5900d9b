# W7, from Python: `until` gave the figures of a later time

**How it showed.** With no `out`, `run(design, until="50us")` after `until="200us"` returned the figures of 200 µs.

**Cause.** The default folder's name was a hash of the scenario alone.

**Fix.** The hash has the program, the scenario and whatever else decides the answer, whether it is an argument or in
`flags`.

**Test.** `test_until_gives_its_own_time_although_the_scenario_has_been_further` in `python/tests`.

**Cost.** With no `out`, a later `until` starts from zero. With one `out` it goes on, as before.

**Checked independently.** `until` as an argument and in both forms of `flags`, in falling order and after a whole run. Nothing broke.

The two cases of `test_until_warns_if_its_folder_is_past_that_time` that have an exponent fail with the package and the program of 0.2.0.
