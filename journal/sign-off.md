# Signing a design off

**The problem.** A run ended with status 0 whatever its figures were, so a gate in CI needed a script of its own, and a new folder for each edit. The report did not say whether the design could deadlock.

## Expectations

A slip in a figure's name should not cost a run of hours. A list of all figures would have to be kept in step with every pattern of traffic. So the model concludes a run in which nothing has happened, and the path must be in that result.

A deadlocked run has a fine p99, since its slowest messages never arrive. We considered adding `outcome = "completed"` to every list of expectations. But then `messages.failed` could not be given a bound above zero
without a second entry to lift the first. Only what is listed is judged, and the example and the guide list the outcome.

## The verdict in the result

The proof is made once, where the scenario is validated. The result may be written by a host that has only been handed the job.

| option | what became of it |
| --- | --- |
| Each host proves it again. | Not built. The search may take 2²⁸ steps, at every start of every host. |
| The host that publishes proves it. | Not built. The conclusion is under the limit on a handler's time. |
| The job's warnings, which hosts have anyway, carry it. | Chosen. No `may_deadlock` means a proof. |

## `--overwrite`

Removing the folder would take the user's notes too. Outputs are known by their receipts, and the hosts' files by their names. All refusals come before the first removal, so that nobody loses the old result and then gets no new one.
A launched host removes only a run that is older than the launch. Otherwise a host that is started again hours later could destroy a newer result.

## Probes and occupancy

A probe is a timer whose handler only reads its device. The one number that it must remember travels in its event, so no device has a field for it.

Occupancy was meant for the `links` table of every run. But most hops take the express path, which books a packet on its output and keeps nothing of it. A peak needs every packet's time of leaving, in order,
so that path would have to go for all runs. It is therefore a table on request, and only the routers that are watched give up the express path. It is a table of its own since it has a row for each channel.
An Ethernet switch that is watched reads all its queues after each event. That is slow, but leaves its own code as it was.

`reordered` is counted where a receiver already deals with a gap. To count it among the messages of a pair on a credit fabric, each endpoint would need a word for every source.

A scenario that uses none of this keeps its digest. By callgrind, the first 20 µs of `corvane-1k.toml` take 1,078 million instructions without the probes' code and 1,084 with it, sequentially in the dev profile.
