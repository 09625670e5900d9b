# `--check-handlers` showed no progress for minutes

**How it showed.** On a very busy machine the random suite took the check of seed 133 for a hang, since it printed nothing for 150 s. Alone it takes 20 s.

**Cause.** A sequential run reports after every 262,144 events. Those take it a twentieth of a second, and the check a quarter of a minute now that it repeats each call in another process.

**Fix.** The check reports after every 1,024 events.

**Test.** `isolation::a_check_shows_its_progress_long_before_a_plain_run_would`, in the kernel suite.

**Cost.** None.

**Checked independently.** The check still writes the sequential run's result and tables, and still has its calls repeated in batches. It shows no progress while it runs all events again at the end.
