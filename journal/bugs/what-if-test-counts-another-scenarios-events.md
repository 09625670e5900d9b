# The random what-if test took a slow run for one that hangs

**How it showed.** Found by the project's own tests. On a loaded machine, seed 452 of `a_what_if_equals_its_run_from_zero` failed with "the last command hangs". The run was getting on, and had done 12,924 of its 13,062 events.

**Cause.** The test was wrong. Every 150 s it demands that a run has done more events, but no more than the sequential run. For a changed scenario it took that number from the unchanged one, here 10,995.

**Fix.** Each changed scenario is first run sequentially, and its other runs are held to that run's events. The time limit and the seeds are the same.

**Cost.** One more sequential run for each seed.
