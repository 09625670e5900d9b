# A host with no run name printed below a later start

**How it showed.** Found by an independent test of commits. It was paused short of its `--until`, the run went past that elsewhere, and it woke and printed its own commits.

**Cause.** Marks past a nameless run's `--until` were taken for another run's, though both have one id.

**Fix.** That exception has gone. Such a host is refused with status 2, like one with a name.

**Test.** `a_host_with_no_name_prints_no_lower_commit_once_a_later_start_has_passed_its_until` replaces two tests that asked for the old behaviour. With their times, the first host could end before it was paused, so the new one is held back.

**Cost.** Two runs of one scenario that are started by hand on one store need `--run-name`, or the one with the earlier `--until` may be refused.
