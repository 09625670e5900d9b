# Differential tests passed after a crash, and one failed a sound run

**Found by** a reading of the tests. The false hang also failed a fresh clone on a busy machine.

| what was wrong | cause | now |
| --- | --- | --- |
| A reference that took over 150 s was called a hang. | It was compared with its own count of events, which was not known yet, and `Some(_) > None`. | A run with no reference has a fixed budget: `a_slow_run_hangs_only_if_it_stands_still_or_passes_its_count_of_events`. |
| A test passed if the engine crashed and the run recovered. | Only the status and the files were compared. | `tests/recoveries` fails every random trial and every `Program::run` on a recovery that is not due to a silent host or a planted handler. |
| 710 of 1,360 seeds never had `--check-handlers`. | Crowds were skipped by a range of seeds that had no end. | Only scenarios with a crowd are skipped, and each family must have a checked run. |
| Verdicts on deadlock met no `router-down`. | It went with another change. | It is drawn again. |
| A dealt study was excused after any `kill-run`. | The harness did not note what it had killed. | Only a run that was killed on three hosts is excused. |
| CI left out the campaigns `jobs`, `dealt` and `hand-over`. | | The short set has a seed of each. |

**Cost.** About two and a half times as many checked runs for each seed that can have one.
