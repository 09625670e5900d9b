# An etcd that was slow to start never started

A run no longer has an etcd of its own: [a run's id](../run-ids.md) has replaced that design.

**How it showed.** On a very busy machine two runs ended with status 1 at `--until`, after a minute in which their etcd members had no sockets. Why those were so slow is not known.
An `etcd` that slept for 45 s before it started gave the same ending, and without `--until` there was never a commit.

**Cause.** An etcd that was silent for 40 s was replaced, however often that had happened, so each new one was killed before it could answer. And the commit at `--until` waited only 60 s.

**Fix.** Each etcd that is replaced for its silence doubles the time of the next, until one answers. While the run's own etcd is silent although its members run,
and for a minute after, the commit at `--until` waits for up to 15 minutes. With sleeps of 45 and 70 s, runs now end well after 86 and 111 s.

**Test.** In the recovery simulation: `an_etcd_that_is_slow_to_start_only_delays_commits` and `an_etcd_that_never_starts_is_not_awaited_for_ever_at_the_time_to_stop_at`.

**Cost.** If the members can never reach each other, `--until` gives up after 15 minutes and not after one. It also does if each takes over 5 minutes to start. A new leader begins at 40 s again.

**Checked independently.** In the simulation an etcd that never answers is still replaced, the first after 40 s. But after a long fault the wait can be as long again: where every etcd
was stuck for 130 s and for 3,000 s, commits came at 287 s and 5,087 s. A pre-emption's 60 s are counted elsewhere, and don't depend on these waits.
