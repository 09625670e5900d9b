# The sequential reference shared a fast path with what it checks

**Found by** a reading of the tests.

**How it showed.** A hop that did something else than the handler gave the same wrong result under `--sequential` as on workers, so no comparison of the two could see it.

**Fix.** The reference calls the handler for every event.

**Test.** `a_hop_or_a_batch_that_fails_where_the_handler_does_not_changes_no_result` needs a result from `--sequential`, of a model whose hop fails.

**Cost.** `--sequential` is slower on credit networks. That was not timed in a release build.
