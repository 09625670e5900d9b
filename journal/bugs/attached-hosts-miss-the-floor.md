# A launcher that attached took back the commit of a plain run

**How it showed.** Found by an independent check. Hosts outlived their launcher, and a plain `run` in its folder committed 20 ms. The next launcher attached to them, and printed commits from 1.4 ms on.

**Cause.** The records in `DIR/hosts` were a floor only for the hosts that the launcher started, and not for the launcher itself.

**Fix.** They are its own floor too. Hosts that stop at an `--until` below it are started again, and are then told of it.

**Test.** `floors::a_launcher_that_attaches_keeps_to_the_commit_of_a_plain_run_in_between`.

**Cost.** Hosts that are attached to catch up without a `recomputing` line. In a shared folder, a launcher that attaches may skip the last commit's line if the next is being recorded.
